//! What a device sent, was told and showed. The record is a file outside the device's store, with
//! one file for each time that its process starts.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::BytesMut;
use hoska_device::model::{Change, EventKind, Sequence, Status};
use hoska_wire::codec;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::schedule::{ChangeIndex, GroupIndex, SendIndex, UserIndex};
use crate::text::EventKey;

/// One observation. Times are those of the machine's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The send call is about to be made.
    Sending {
        send: SendIndex,
        time: Micros,
    },
    /// The device reported a refusal by a relay, and keeps trying.
    Refused {
        send: SendIndex,
        time: Micros,
        error: String,
    },
    /// The device reported the message as saved on `relay_count` distinct relays.
    Saved {
        send: SendIndex,
        time: Micros,
        relay_count: usize,
    },
    /// The send call or its operation failed.
    Failed {
        send: SendIndex,
        time: Micros,
        error: String,
    },
    /// The device made a change, which enters `group` with `event`.
    Changed {
        change: ChangeIndex,
        group: GroupIndex,
        event: EventKey,
    },
    /// The device has revoked a sibling. The events that carry this follow as [`Self::Changed`].
    Revoked {
        change: ChangeIndex,
    },
    /// A scheduled operation other than a send failed.
    OperationFailed {
        change: Option<ChangeIndex>,
        error: String,
    },
    /// The device confirmed an import of `count` orphans.
    OrphansImported {
        timeline_index: usize,
        count: u64,
    },
    /// The device was given an event that nobody can decrypt.
    InvalidEventImported {
        event: EventKey,
    },
    /// The device had sealed a send without evidence that it knew the group's members.
    SealedUnsynced {
        send: SendIndex,
    },
    /// A TCP connection to a relay was established.
    Connected {
        time: Micros,
    },
    Disconnected {
        time: Micros,
    },
    Feed(FeedRecord),
    Final(FinalState),
}

/// An entry of the device's feed, with the time at which the device announced its commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedRecord {
    pub sequence: Sequence,
    pub time: Micros,
    pub change: Change,
    pub kind: EventKind,
    pub event: EventKey,
    pub group: Option<GroupIndex>,
    pub dependencies: Vec<EventKey>,
    /// Set for an applied message whose text is one that the benchmark builds.
    pub message: Option<ShownMessage>,
    /// The read that probably brought the message.
    pub arrival: Option<Arrival>,
}

/// A read from a connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub relay: Option<u16>,
    /// When the kernel received the last packet of the read.
    pub socket_time: Micros,
    pub read_time: Micros,
}

impl Arrival {
    pub fn count_from(self, origin: Micros) -> Self {
        Self { socket_time: self.socket_time - origin, read_time: self.read_time - origin, ..self }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShownMessage {
    pub send: SendIndex,
    pub text_length: u32,
    /// The parent that the sender chose, according to the text.
    pub parent: Option<EventKey>,
}

/// What the device showed when the run was over.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FinalState {
    pub status: Status,
    pub groups: Vec<GroupState>,
    /// The key events whose secrets held messages wait for.
    pub missing_keys: Vec<EventKey>,
    /// The bytes that the device's link carried to it during the run, TLS included.
    pub received_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupState {
    pub group: GroupIndex,
    /// Ascending.
    pub members: Vec<UserIndex>,
    /// Identifies the set of the listed messages.
    pub set_hash: u64,
    /// Identifies their display order.
    pub order_hash: u64,
}

/// Appends to a record. Entries after the last [`RecordWriter::flush`] are lost in a crash.
pub struct RecordWriter {
    file: BufWriter<File>,
}

impl RecordWriter {
    /// Starts the next file in `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        let index = iter_record_files(directory).count();
        Ok(Self { file: BufWriter::new(File::create_new(get_record_file(directory, index))?) })
    }

    pub fn append(&mut self, entry: &Entry) -> Result<()> {
        let mut frame = Vec::new();
        codec::write_frame(entry, &mut frame);
        Ok(self.file.write_all(&frame)?)
    }

    pub fn flush(&mut self) -> Result<()> {
        Ok(self.file.flush()?)
    }
}

/// The entries of each of a device's processes, in the order in which they ran.
pub type Record = Vec<Vec<Entry>>;

/// Reads the record in `directory`, ignoring an entry that a crash has truncated.
pub fn read_record(directory: &Path) -> Result<Record> {
    let read_file = |path| {
        let mut bytes = BytesMut::from(&std::fs::read(path)?[..]);
        let mut entries = Vec::new();
        while let Some(frame) = codec::split_frame(&mut bytes)? {
            entries.push(codec::decode(&frame)?);
        }
        Ok(entries)
    };
    iter_record_files(directory).map(read_file).collect()
}

fn get_record_file(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("record-{index}"))
}

fn iter_record_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    (0..).map(|index| get_record_file(directory, index)).take_while(|path| path.exists())
}
