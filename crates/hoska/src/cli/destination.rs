//! Where `hoska export` and `hoska download` write: a new file, or standard output.

use std::io::{self, Write};
use std::path::Path;

use hoska::{Error, ErrorCode};
use hoska_device::transfer::VerifiedFile;

/// The file name that stands for standard input or output.
pub const STANDARD_STREAM: &str = "-";

pub struct Destination<'a> {
    path: &'a Path,
    may_replace: bool,
}

impl<'a> Destination<'a> {
    /// Fails before any work is done if the file exists and `may_replace` is false.
    pub fn new(path: &'a Path, may_replace: bool) -> Result<Self, Error> {
        let destination = Self { path, may_replace };
        if !destination.is_stdout() && !may_replace && path.exists() {
            return Err(Error::new(
                ErrorCode::Conflict,
                format!("{} already exists", path.display()),
            ));
        }
        Ok(destination)
    }

    pub fn is_stdout(&self) -> bool {
        self.path == Path::new(STANDARD_STREAM)
    }

    /// A file appears only once it is complete and durable, so its drive can be unplugged then.
    pub fn write_with<T>(
        &self,
        write_contents: impl FnOnce(&mut dyn Write) -> io::Result<T>,
    ) -> Result<T, Error> {
        if !self.is_stdout() {
            return self.write_file(write_contents).map_err(Error::for_path(self.path));
        }
        let mut stdout = io::stdout().lock();
        let value = write_contents(&mut stdout)?;
        stdout.flush()?;
        Ok(value)
    }

    fn write_file<T>(
        &self,
        write_contents: impl FnOnce(&mut dyn Write) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut file = VerifiedFile::create(self.path)?;
        let value = write_contents(&mut file)?;
        file.commit(self.may_replace)?;
        Ok(value)
    }
}
