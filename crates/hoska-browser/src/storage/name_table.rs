//! The durable map from paths to slots.
//!
//! It has two copies, which are written and synced one after the other. A crash therefore tears at
//! most one, and the first valid copy is current. Each is a BLAKE3 hash, then JSON padded with spaces
//! to a constant size, so that a full quota cannot refuse a change.

use std::collections::BTreeMap;
use std::io;

use super::handle::Handle;

const FILE_SIZE: usize = 4096;

pub type Names = BTreeMap<String, usize>;

pub struct NameTable {
    copies: [Handle; 2],
    names: Names,
    /// After a failed write, it is unknown which names the next start reads.
    has_failed: bool,
}

impl NameTable {
    /// Without a valid copy, it starts empty if `are_slots_empty`, and otherwise fails.
    pub fn open(copies: [Handle; 2], are_slots_empty: bool) -> io::Result<Self> {
        let stored = [read_copy(&copies[0])?, read_copy(&copies[1])?];
        let names = stored.iter().flatten().next().cloned();
        let names = names.or(are_slots_empty.then(Names::new)).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "both copies of the file table are damaged")
        })?;
        for (copy, stored_names) in copies.iter().zip(stored) {
            if stored_names.as_ref() != Some(&names) {
                copy.write_at(&encode_names(&names)?, 0)?;
            }
            // A killed worker may have written it without a sync.
            copy.sync()?;
        }
        Ok(Self { copies, names, has_failed: false })
    }

    pub fn names(&self) -> &Names {
        &self.names
    }

    /// Applies `change` atomically and durably.
    pub fn update_names(&mut self, change: impl FnOnce(&mut Names)) -> io::Result<()> {
        let mut names = self.names.clone();
        change(&mut names);
        let bytes = encode_names(&names)?;
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(io::Error::other("an earlier write of the file table has failed"));
        }
        for copy in &self.copies {
            copy.write_at(&bytes, 0)?;
            copy.sync()?;
        }
        (self.names, self.has_failed) = (names, false);
        Ok(())
    }
}

fn encode_names(names: &Names) -> io::Result<Vec<u8>> {
    let (mut json, length) = (serde_json::to_vec(names)?, FILE_SIZE - blake3::OUT_LEN);
    if json.len() > length {
        return Err(io::Error::other(format!("the file table exceeds {length} bytes")));
    }
    json.resize(length, b' ');
    Ok([blake3::hash(&json).as_bytes(), &json[..]].concat())
}

fn read_copy(copy: &Handle) -> io::Result<Option<Names>> {
    let mut bytes = [0; FILE_SIZE];
    copy.read_at(&mut bytes, 0)?;
    let (hash, json) = bytes.split_at(blake3::OUT_LEN);
    Ok((blake3::hash(json) == *hash).then(|| serde_json::from_slice(json)).transpose()?)
}
