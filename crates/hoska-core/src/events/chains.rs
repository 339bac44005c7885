//! The ends of each author's chain of previous-message links.
//!
//! A chain that arrives in order has one tip and no gap, so tracking it takes constant space.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_gate::Batch;
use hoska_group::{Author, DeviceId, LastSeen, Message, UserId};
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Serialize};

use super::records::StoredMessage;
use crate::row_cache::CachedRow;
use crate::rows::query_decoded;
use crate::transaction::Transaction;
use hoska_base::Error;

/// Catch-up fills almost every gap, and an earlier request would download the message twice.
const GAP_REQUEST_DELAY: Duration = Duration::from_secs(20);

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

    fn load(batch: &Batch<'_>, (topic, author): Self::Key) -> Result<Option<Self>, Error> {
        let query = "SELECT ends FROM chains WHERE topic = ? AND user = ? AND device = ?";
        query_decoded(batch, query, (topic.0, author.user.0, author.device.0))
    }

    fn store(&self, batch: &Batch<'_>, (topic, author): Self::Key) -> Result<(), Error> {
        let row = (topic.0, author.user.0, author.device.0, codec::encode(self));
        batch.execute("REPLACE INTO chains VALUES (?, ?, ?, ?)", row)?;
        Ok(())
    }
}

impl Transaction<'_> {
    /// Returns the ends of a chain, which the commit writes back.
    pub fn edit_chain(&mut self, topic: Topic, author: Author) -> Result<&mut ChainEnds, Error> {
        self.chains.edit_row(&self.gate, (topic, author))
    }

    /// Adds the applied message `id` to its author's chain.
    pub fn extend_chain(
        &mut self,
        topic: Topic,
        author: Author,
        id: EventId,
        message: &Message,
    ) -> Result<(), Error> {
        let ends = self.edit_chain(topic, author)?;
        if !ends.gaps.remove(&(message.sequence, id)) {
            ends.tips.insert((message.sequence, id));
        }
        let Some(previous) = get_previous_link(message) else { return Ok(()) };
        if ends.tips.remove(&previous) {
            return Ok(());
        }
        // A predecessor that is later in this batch needs neither a lookup nor a request.
        let is_in_batch = self.gate.is_unresolved(previous.1);
        if !is_in_batch && self.find_link(topic, author, previous)?.is_some() {
            return Ok(());
        }
        self.edit_chain(topic, author)?.gaps.insert(previous);
        // A joiner's first message of each author links to one that it may not read.
        if !is_in_batch && self.has_secret_for(previous.1)? {
            self.gate.request(previous.1, topic, GAP_REQUEST_DELAY)?;
        }
        Ok(())
    }

    /// Returns the target of a link if it is an applied message at that position of that chain.
    pub fn find_link(
        &mut self,
        topic: Topic,
        author: Author,
        (sequence, id): Link,
    ) -> Result<Option<StoredMessage>, Error> {
        let message = self.find_message(topic, id)?;
        Ok(message.filter(|found| found.author.author == author && found.body.sequence == sequence))
    }

    /// Lists the devices that have an applied message in the group.
    pub fn list_authors(&mut self, topic: Topic) -> Result<Vec<Author>, Error> {
        self.chains.flush(&self.gate)?;
        let query = "SELECT user, device FROM chains WHERE topic = ?";
        Ok(self.gate.query_all(query, [topic.0], |row| {
            Ok(Author { user: UserId(row.get(0)?), device: DeviceId(row.get(1)?) })
        })?)
    }

    /// Lists what a removal of the authors that `is_target` selects vouches for: the tips
    /// of their chains, and the gaps, which tell recipients where this device's knowledge ended.
    pub fn list_last_seen(
        &mut self,
        topic: Topic,
        is_target: impl Fn(&Author) -> bool,
    ) -> Result<Vec<LastSeen>, Error> {
        let mut last_seen = Vec::new();
        for author in self.list_authors(topic)?.into_iter().filter(is_target) {
            let ChainEnds { mut tips, gaps } = self.edit_chain(topic, author)?.clone();
            for gap in gaps {
                if self.has_secret_for(gap.1)? {
                    tips.insert(gap);
                }
            }
            last_seen.extend(tips.into_iter().map(|(sequence, id)| LastSeen {
                device: author.device,
                sequence,
                id,
            }));
        }
        Ok(last_seen)
    }
}
