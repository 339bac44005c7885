//! The files of a store that SQLite does not manage.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::time::UNIX_EPOCH;

use hoska_base::platform::{File, FileSystem, Metadata, OpenMode};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

use crate::UnixPlatform;

struct UnixFile(fs::File);

impl FileSystem for UnixPlatform {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let mut options = OpenOptions::new();
        match mode {
            OpenMode::Read => options.read(true),
            OpenMode::Write => options.write(true),
            OpenMode::Create => options.write(true).create(true).truncate(false),
            OpenMode::CreateNew => options.write(true).create_new(true),
        };
        Ok(Box::new(UnixFile(options.mode(0o600).open(path)?)))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<Metadata> {
        path.metadata().map(convert_metadata)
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
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let mut parents = directory.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| fs::File::open(parent)?.sync_all())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        Path::new(".").join(path).read_dir()?.map(|entry| Ok(entry?.path())).collect()
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }
}

impl File for UnixFile {
    fn read_metadata(&self) -> io::Result<Metadata> {
        self.0.metadata().map(convert_metadata)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        match fallocate(&self.0, FallocateFlags::empty(), offset, length) {
            Err(errno) if [Errno::OPNOTSUPP, Errno::NOTSUP].contains(&errno) => {
                Err(io::ErrorKind::Unsupported.into())
            }
            result => Ok(result?),
        }
    }

    fn is_unwritten(&self) -> bool {
        rustix::fs::seek(&self.0, rustix::fs::SeekFrom::Data(0)) == Err(Errno::NXIO)
    }

    fn get_free_size(&self) -> io::Result<u64> {
        let statistics = fstatvfs(&self.0)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(self.0.try_lock()?)
    }
}

impl Read for UnixFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for UnixFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Seek for UnixFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

fn convert_metadata(metadata: fs::Metadata) -> Metadata {
    // Other systems copy the time of birth with a file.
    let birth = metadata.created().ok().filter(|_| cfg!(target_os = "linux"));
    let age = birth.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Metadata {
        length: metadata.len(),
        allocated_size: metadata.blocks() * 512,
        inode: metadata.ino(),
        created_ns: age.filter(|age| !age.is_zero()).map(|age| age.as_nanos() as i64),
        modified_seconds: metadata.mtime(),
        changed_seconds: metadata.ctime(),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn missing_ancestors_are_created_for_the_owner_only() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/store");
        UnixPlatform.create_directory(&directory).unwrap();
        UnixPlatform.create_directory(&directory).unwrap();
        for path in directory.ancestors().take(2) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        }
    }
}
