//! The table `search_blocks`, which has one filter for each message up to some feed entry.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_gate::Tables;
use hoska_wire::{Topic, codec};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::search::filter::SATURATED_FILTER;

const LAST_SEQUENCE: &str = "SELECT ifnull(max(last_sequence), 0) FROM search_blocks";

/// A block lists these by descending sequence.
#[derive(Serialize, Deserialize)]
pub struct IndexEntry<'a> {
    /// The block's last sequence minus that of the message.
    distance: u64,
    /// The first byte of the topic, which spares a search of one group most other groups' messages.
    topic_tag: u8,
    #[serde(serialize_with = "serialize_filter")]
    pub filter: &'a [u8],
}

fn serialize_filter<S: serde::Serializer>(filter: &&[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(filter)
}

impl IndexEntry<'_> {
    pub fn may_be_in(&self, topic: Topic) -> bool {
        self.topic_tag == topic.0[0]
    }
}

/// Returns the feed sequence up to which the index is complete. It needs no transaction.
pub fn read_indexed_sequence(connection: &Connection) -> Result<Sequence, Error> {
    Ok(connection.prepare_cached(LAST_SEQUENCE)?.query_row([], |row| row.get(0))?)
}

pub struct SearchIndex<'a> {
    tables: Tables<'a>,
}

impl<'a> SearchIndex<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    pub fn get_indexed_sequence(&self) -> Result<Sequence, Error> {
        Ok(self.tables.query_optional(LAST_SEQUENCE, [], |row| row.get(0))?.unwrap_or(0))
    }

    /// Extends the index to `last_sequence`. `filters` are by ascending sequence.
    pub fn append_block(
        &self,
        last_sequence: Sequence,
        filters: &[(Sequence, Topic, Vec<u8>)],
    ) -> Result<(), Error> {
        let entries = filters.iter().rev().map(|(sequence, topic, filter)| IndexEntry {
            distance: last_sequence - sequence,
            topic_tag: topic.0[0],
            filter,
        });
        self.store_block(last_sequence, &Vec::from_iter(entries))
    }

    /// Reads the block that has `last`, and lists its messages up to there that `is_selected` accepts,
    /// descending. Also returns the last sequence of the previous block, or 0.
    pub fn select_messages(
        &self,
        last: Sequence,
        is_selected: impl Fn(&IndexEntry) -> bool,
    ) -> Result<(Vec<Sequence>, Sequence), Error> {
        let Some((block_sequence, bytes)) = self.find_block(last)? else {
            return Ok((Vec::new(), 0));
        };
        let entries = decode_block(&bytes)?.into_iter().filter(is_selected);
        let sequences = entries.map(|entry| block_sequence.saturating_sub(entry.distance));
        let query =
            "SELECT ifnull(max(last_sequence), 0) FROM search_blocks WHERE last_sequence < ?";
        let previous = self.tables.query_optional(query, [last], |row| row.get(0))?;
        Ok((Vec::from_iter(sequences.filter(|&it| it <= last)), previous.unwrap_or(0)))
    }

    /// Deletes the filters of deleted messages, with which their words could be guessed.
    pub fn delete_filters(&self, sequences: BTreeSet<Sequence>) -> Result<(), Error> {
        self.replace_filters(sequences, None)
    }

    /// Like [`Self::delete_filters`], for messages that can return. Every search then examines them.
    pub fn saturate_filters(&self, sequences: BTreeSet<Sequence>) -> Result<(), Error> {
        self.replace_filters(sequences, Some(&SATURATED_FILTER))
    }

    fn replace_filters(
        &self,
        mut sequences: BTreeSet<Sequence>,
        replacement: Option<&'static [u8]>,
    ) -> Result<(), Error> {
        while let Some(&first) = sequences.first()
            && let Some((block_sequence, bytes)) = self.find_block(first)?
        {
            let mut entries = decode_block(&bytes)?;
            entries.retain_mut(|it| {
                !sequences.contains(&block_sequence.saturating_sub(it.distance))
                    || replacement.map(|filter| it.filter = filter).is_some()
            });
            self.store_block(block_sequence, &entries)?;
            sequences = sequences.split_off(&(block_sequence + 1));
        }
        Ok(())
    }

    fn find_block(&self, sequence: Sequence) -> Result<Option<(Sequence, Vec<u8>)>, Error> {
        let query = "SELECT * FROM search_blocks WHERE last_sequence >= ? ORDER BY last_sequence";
        Ok(self.tables.query_optional(query, [sequence], |row| row.try_into())?)
    }

    fn store_block(&self, last_sequence: Sequence, entries: &[IndexEntry]) -> Result<(), Error> {
        let row = (last_sequence, codec::encode(entries));
        Ok(self.tables.execute("REPLACE INTO search_blocks VALUES (?, ?)", row).map(drop)?)
    }
}

fn decode_block(bytes: &[u8]) -> Result<Vec<IndexEntry<'_>>, Error> {
    codec::decode(bytes).map_err(Error::from_corruption)
}
