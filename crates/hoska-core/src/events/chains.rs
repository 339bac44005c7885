//! The ends of each author's chain of previous-message links.
//!
//! A chain that arrives in order has one tip and no gap, so tracking it takes constant space.

use std::collections::BTreeSet;

use hoska_gate::Tables;
use hoska_group::{Author, DeviceId, Message, UserId};
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Serialize};

use crate::row_cache::{CachedRow, RowCache};
use crate::rows::query_decoded;
use hoska_base::Error;

/// A message with its position in its author's chain. A link counts only if both fields match.
pub type Link = (u64, EventId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChainEnds {
    /// The applied messages that no applied message links to.
    pub tips: BTreeSet<Link>,
    /// The targets of links that are not applied.
    pub gaps: BTreeSet<Link>,
}

/// Returns the message that `message` links to.
pub fn get_previous_link(message: &Message) -> Option<Link> {
    message.sequence.checked_sub(1).zip(message.previous)
}

impl CachedRow for ChainEnds {
    type Key = (Topic, Author);

    fn load(tables: &Tables<'_>, (topic, author): Self::Key) -> Result<Option<Self>, Error> {
        let query = "SELECT ends FROM chains WHERE topic = ? AND user = ? AND device = ?";
        query_decoded(tables, query, (topic.0, author.user.0, author.device.0))
    }

    fn store(&self, tables: &Tables<'_>, (topic, author): Self::Key) -> Result<(), Error> {
        debug_assert!(self.tips.is_disjoint(&self.gaps), "a link is both applied and missing");
        let row = (topic.0, author.user.0, author.device.0, codec::encode(self));
        tables.execute("REPLACE INTO chains VALUES (?, ?, ?, ?)", row)?;
        Ok(())
    }
}

/// The table `chains`.
pub struct Chains<'a> {
    tables: Tables<'a>,
    cache: RowCache<ChainEnds>,
}

impl<'a> Chains<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables, cache: RowCache::default() }
    }

    /// Writes the edited rows. It must precede the commit.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.cache.flush(&self.tables)
    }

    /// Returns the ends of a chain. Its row is created at the next flush.
    pub fn get_ends(&mut self, topic: Topic, author: Author) -> Result<&ChainEnds, Error> {
        self.cache.edit_row(&self.tables, (topic, author)).map(|ends| &*ends)
    }

    /// Adds the applied message `id` to its author's chain. Returns the link of `message` unless
    /// that is to a tip, so that the caller can [report it](Self::add_gap) if it is not applied.
    pub fn add_message(
        &mut self,
        topic: Topic,
        author: Author,
        id: EventId,
        message: &Message,
    ) -> Result<Option<Link>, Error> {
        let ends = self.cache.edit_row(&self.tables, (topic, author))?;
        if !ends.gaps.remove(&(message.sequence, id)) {
            ends.tips.insert((message.sequence, id));
        }
        Ok(get_previous_link(message).filter(|previous| !ends.tips.remove(previous)))
    }

    /// Records that the target of `link` is not applied.
    pub fn add_gap(&mut self, topic: Topic, author: Author, link: Link) -> Result<(), Error> {
        self.cache.edit_row(&self.tables, (topic, author))?.gaps.insert(link);
        Ok(())
    }

    /// Lists the devices that have an applied message in the group.
    pub fn list_authors(&mut self, topic: Topic) -> Result<Vec<Author>, Error> {
        self.flush()?;
        let query = "SELECT user, device FROM chains WHERE topic = ?";
        Ok(self.tables.query_all(query, [topic.0], |row| {
            Ok(Author { user: UserId(row.get(0)?), device: DeviceId(row.get(1)?) })
        })?)
    }
}
