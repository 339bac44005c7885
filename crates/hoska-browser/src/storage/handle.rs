//! One open OPFS file.

use std::io;

use web_sys::{FileSystemReadWriteOptions, FileSystemSyncAccessHandle};

use crate::convert_exception;

pub struct Handle {
    file: FileSystemSyncAccessHandle,
    options: FileSystemReadWriteOptions,
}

impl Handle {
    pub fn new(file: FileSystemSyncAccessHandle) -> Self {
        Self { file, options: FileSystemReadWriteOptions::new() }
    }

    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.get_size().map_err(convert_exception)? as u64)
    }

    /// Fills less than `buffer` only at the end of the file.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.options.set_at(offset as f64);
        let length = self.file.read_with_u8_array_and_options(buffer, &self.options);
        let length = length.map_err(convert_exception)? as usize;
        // SQLite would take a failed read for zeros.
        if length < buffer.len() && offset + (length as u64) < self.get_length()? {
            return Err(io::Error::other(format!("the read at offset {offset} is incomplete")));
        }
        Ok(length)
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.options.set_at(offset as f64);
        let length = self.file.write_with_u8_array_and_options(bytes, &self.options);
        // Firefox reports a full quota as a short write.
        match length.map_err(convert_exception)? == bytes.len() as f64 {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.truncate_with_f64(length as f64).map_err(convert_exception)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.flush().map_err(convert_exception)
    }
}
