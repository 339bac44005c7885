//! What the device knows of the messages that relays have deleted after their retention period.

use std::collections::BTreeMap;

use const_format::formatcp;
use hoska_gate::State;
use hoska_wire::{Class, Envelope, Epoch, Topic};

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;

/// For each epoch of the topic `?1`, how many expired messages of the classes `?2` and `?3` are missing.
const MISSED_COUNTS: &str = "SELECT topic, epoch, max(0, message_count - (
        SELECT coalesce(sum(event_count), 0) FROM buckets
        WHERE topic = ?1 AND class IN (?2, ?3) AND epoch = expired_epochs.epoch
    )) AS missed_count FROM expired_epochs WHERE topic = ?1";

impl Engine {
    pub(in crate::engine) fn has_retention(&self) -> bool {
        self.network.verify_directory().is_ok_and(|it| it.retention_seconds.is_some())
    }
}

impl Transaction<'_> {
    /// Stores a relay's counts. Ignoring unknown epochs bounds what a dishonest relay can add.
    pub fn record_expired(&self, topic: Topic, counts: &[(Epoch, u32)]) -> Result<(), Error> {
        let upsert = "INSERT INTO expired_epochs SELECT topic, epoch, ?3 FROM buckets
                      WHERE topic = ?1 AND class = ?4 AND epoch = ?2
                      ON CONFLICT DO UPDATE SET message_count = ?3 WHERE message_count < ?3";
        for &(epoch, message_count) in counts {
            self.gate.execute(upsert, (topic.0, epoch, message_count, Class::Control as u8))?;
        }
        Ok(())
    }

    /// Counts the expired messages that the device has not obtained from any source.
    pub fn count_missed_messages(&self, topic: Topic) -> Result<u64, Error> {
        let query = formatcp!("SELECT sum(missed_count) FROM ({MISSED_COUNTS}) GROUP BY topic");
        let parameters = (topic.0, Class::Urgent as u8, Class::Message as u8);
        Ok(self.gate.query_optional(query, parameters, |row| row.get(0))?.unwrap_or(0))
    }

    /// Returns the highest epoch that has such a message.
    pub fn find_last_missed_epoch(&self, topic: Topic) -> Result<Option<Epoch>, Error> {
        let query = formatcp!(
            "SELECT epoch FROM ({MISSED_COUNTS}) WHERE missed_count > 0 ORDER BY epoch DESC"
        );
        let parameters = (topic.0, Class::Urgent as u8, Class::Message as u8);
        Ok(self.gate.query_optional(query, parameters, |row| row.get(0))?)
    }

    /// Returns the lowest epoch of each topic in which `envelopes` has a message or chunk that is
    /// new, held or deleted.
    pub fn find_first_new_epochs(
        &mut self,
        envelopes: &[Envelope],
    ) -> Result<BTreeMap<Topic, Epoch>, Error> {
        let mut first_epochs = BTreeMap::new();
        for envelope in envelopes {
            let (header, first_epoch) =
                (envelope.header(), first_epochs.entry(envelope.topic()).or_insert(Epoch::MAX));
            if header.class != Class::Control
                && header.epoch < *first_epoch
                && (!matches!(self.gate.get_state(envelope.id())?, Some(State::Settled(_)))
                    || self.is_pruned(envelope.id())?)
            {
                *first_epoch = header.epoch;
            }
        }
        Ok(first_epochs)
    }
}
