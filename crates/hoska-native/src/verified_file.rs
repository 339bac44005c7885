//! Files for removable media. See `journal/removable-media.md`.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::path::{self, Path, PathBuf};

use tempfile::{Builder, NamedTempFile};

use crate::system::{create_private_file, open_directory, try_lock_file};

/// Syncing this often keeps a store's commits from waiting behind gigabytes of dirty pages.
const SYNC_INTERVAL: u64 = 16 << 20;
const TEMPORARY_SUFFIX: &str = ".partial";

/// A private file that gets its name once it is complete, durable and read back.
///
/// It needs only `O_EXCL` and `rename`. FAT, exFAT and most FUSE drivers have neither hard links
/// nor `RENAME_NOREPLACE`.
pub struct VerifiedFile {
    path: PathBuf,
    file: NamedTempFile,
    hasher: blake3::Hasher,
    synced_size: u64,
}

impl VerifiedFile {
    /// Creates a temporary file beside `path`. Dropping the value removes it, and the next one
    /// for `path` removes what a killed process has left.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let name_hash = blake3::hash(path.file_name().unwrap_or_default().as_encoded_bytes());
        let prefix = format!(".{}-", &name_hash.to_hex()[..16]);
        remove_unlocked_files(directory, &prefix);
        let file = Builder::new()
            .prefix(&prefix)
            .suffix(TEMPORARY_SUFFIX)
            .make_in(directory, create_private_file)?;
        // On a file system without locks, no other process can lock and remove it either.
        _ = try_lock_file(file.as_file(), false);
        Ok(Self { path, file, hasher: blake3::Hasher::new(), synced_size: 0 })
    }

    /// Names the file. Unless `may_replace` is true, an existing file is an error.
    pub fn commit(mut self, may_replace: bool) -> io::Result<()> {
        self.verify_contents()?;
        // Reserving the name with an empty file would leave that file after a kill.
        if !may_replace && self.path.symlink_metadata().is_ok() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "File exists"));
        }
        self.file.persist(&self.path)?;
        open_directory(&self.path.with_file_name("."))?.sync_all()
    }

    /// A worn or counterfeit drive acknowledges writes that it does not store.
    fn verify_contents(&mut self) -> io::Result<()> {
        self.file.as_file().sync_all()?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
        self.file.rewind()?;
        if blake3::Hasher::new().update_reader(&self.file)?.finalize() != self.hasher.finalize() {
            return Err(io::Error::other("the drive returned other bytes than were written to it"));
        }
        Ok(())
    }
}

/// Removes the temporary files with `prefix` whose writers have ended. A failure only leaves one.
fn remove_unlocked_files(directory: &Path, prefix: &str) {
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let is_temporary =
            |name: &str| name.starts_with(prefix) && name.ends_with(TEMPORARY_SUFFIX);
        if entry.file_name().to_str().is_some_and(is_temporary)
            && entry.file_type().is_ok_and(|file_type| file_type.is_file())
            && File::open(entry.path()).is_ok_and(|file| try_lock_file(&file, false).is_ok())
        {
            _ = fs::remove_file(entry.path());
        }
    }
}

impl Write for VerifiedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.hasher.count() - self.synced_size >= SYNC_INTERVAL {
            self.file.as_file().sync_data()?;
            self.synced_size = self.hasher.count();
        }
        let length = self.file.as_file().write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(path: &Path, contents: &[u8]) -> VerifiedFile {
        let mut file = VerifiedFile::create(path).unwrap();
        file.write_all(contents).unwrap();
        file
    }

    #[test]
    fn file_that_appears_during_the_write_is_replaced_only_on_request() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("export");
        let [first, second, third] = [b"1", b"2", b"3"].map(|bytes| write_file(&path, bytes));
        first.commit(false).unwrap();
        assert_eq!(second.commit(false).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"1");
        third.commit(true).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"3");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn temporary_file_of_a_killed_process_is_removed_by_the_next_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        drop(write_file(&path, b"killed").file.keep().unwrap());
        write_file(&path, b"whole").commit(false).unwrap();
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn file_that_reads_back_differently_is_an_error_and_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_file(&directory.path().join("export"), b"events");
        fs::write(file.file.path(), b"evenz5").unwrap();
        assert!(file.commit(false).unwrap_err().to_string().contains("other bytes"));
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
