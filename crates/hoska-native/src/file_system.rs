//! The files of a store that SQLite does not manage.

use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{self, Path, PathBuf};

use hoska_base::platform::{File, FileSystem, Metadata, OpenMode};

use crate::NativePlatform;
use crate::system::{self, NativeFile};

impl FileSystem for NativePlatform {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        Ok(Box::new(NativeFile::open(path, mode)?))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<Metadata> {
        system::read_metadata(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    /// SQLite syncs only the directory that contains the WAL, not that directory's own entry.
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let directory = path::absolute(path)?;
        let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
        system::create_private_directories(&directory)?;
        let mut parents = directory.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| system::open_directory(parent)?.sync_all())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        Path::new(".").join(path).read_dir()?.map(|entry| Ok(entry?.path())).collect()
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }
}

impl Write for NativeFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Seek for NativeFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(unix)]
    fn missing_ancestors_are_created_for_the_owner_only() {
        use std::os::unix::fs::PermissionsExt;

        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/store");
        NativePlatform.create_directory(&directory).unwrap();
        NativePlatform.create_directory(&directory).unwrap();
        for path in directory.ancestors().take(2) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        }
    }

    #[test]
    fn lock_of_a_directory_excludes_others_until_it_is_closed() {
        let root = tempfile::tempdir().unwrap();
        let [first, second] =
            [(); 2].map(|()| NativePlatform.open_file(root.path(), OpenMode::Read).unwrap());
        first.try_lock().and_then(|()| first.sync()).unwrap();
        assert_eq!(second.try_lock().unwrap_err().kind(), io::ErrorKind::WouldBlock);
        drop(first);
        second.try_lock().unwrap();
        drop(second);
        assert_eq!(root.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn file_keeps_its_identity_when_renamed_and_a_copy_has_another() {
        let root = tempfile::tempdir().unwrap();
        let [path, renamed, copy] = ["a", "b", "c"].map(|name| root.path().join(name));
        let file = NativePlatform.open_file(&path, OpenMode::Create).unwrap();
        file.write_at(&[1; 8192], 4096).and_then(|()| file.sync()).unwrap();
        let metadata = file.read_metadata().unwrap();
        assert!(metadata.length == 12_288 && file.get_free_size().unwrap() > 0);
        drop(file);
        NativePlatform.rename_file(&path, &renamed).unwrap();
        fs::copy(&renamed, &copy).unwrap();
        let inodes = [renamed, copy].map(|it| NativePlatform.read_metadata(&it).unwrap().inode);
        assert_eq!(inodes.map(|inode| inode == metadata.inode), [true, false]);
    }
}
