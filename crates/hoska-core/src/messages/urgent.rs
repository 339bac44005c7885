//! Urgent marks: each urgent message of another user has one until the user dismisses it.

use const_format::formatcp;
use hoska_wire::{Envelope, EventId, Topic};

use crate::messages::pages::MAX_PAGE_BYTES;
use crate::paging::check_limit;
use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::{GroupId, GroupMessage, MAX_PAGE_LENGTH, Sequence, UrgentMessages};

/// A mark is hidden while its message is marked `after_removal`, so that a removed member or a
/// stolen device cannot raise an alarm.
const SHOWN_MARKS: &str = "urgent_marks WHERE id NOT IN (SELECT id FROM late_messages)
                           AND id NOT IN hidden_duplicates";

impl Engine {
    /// Lists up to `limit` messages with an urgent mark in one group or in all, latest arrival first.
    pub fn list_urgent_messages(
        &mut self,
        group_id: Option<GroupId>,
        limit: usize,
    ) -> Result<UrgentMessages, Error> {
        check_limit(limit)?;
        self.transact(|transaction| {
            group_id.map(|topic| transaction.groups.get_joined_group(topic)).transpose()?;
            let marks = transaction.gate.query_all(
                formatcp!(
                    "SELECT topic, id FROM {SHOWN_MARKS} AND topic = ifnull(?, topic)
                     ORDER BY sequence DESC"
                ),
                [group_id.map(|topic| topic.0)],
                |row| Ok((Topic(row.get(0)?), EventId(row.get(1)?))),
            )?;
            let mut list = UrgentMessages { count: marks.len() as u64, messages: Vec::new() };
            let mut byte_count = 0;
            for (group_id, id) in marks.into_iter().take(limit) {
                let stored = transaction.get_stored_message(group_id, id);
                let Some(stored) = transaction.skip_damaged(stored)? else { continue };
                byte_count += stored.envelope.bytes().len();
                let message = transaction.build_message(stored)?;
                list.messages.push(GroupMessage { group_id, message });
                if byte_count > MAX_PAGE_BYTES {
                    break;
                }
            }
            Ok(list)
        })
    }

    /// Removes the urgent marks of these messages. A message without one is ignored.
    pub fn dismiss_urgent_marks(&mut self, event_ids: &[EventId]) -> Result<(), Error> {
        check_length("event_ids", event_ids.len(), MAX_PAGE_LENGTH)?;
        self.transact(|transaction| {
            for id in event_ids {
                transaction.gate.execute("DELETE FROM urgent_marks WHERE id = ?", [id.0])?;
            }
            Ok(())
        })
    }
}

impl Transaction<'_> {
    pub fn add_urgent_mark(&self, envelope: &Envelope, sequence: Sequence) -> Result<(), Error> {
        self.gate.execute(
            "INSERT OR IGNORE INTO urgent_marks SELECT ?1, ?2, ?3 WHERE ?1 NOT IN sibling_dismissals",
            (envelope.id().0, envelope.topic().0, sequence),
        )?;
        Ok(())
    }

    pub(crate) fn has_urgent_mark(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row(formatcp!("SELECT 1 FROM {SHOWN_MARKS} AND id = ?"), [id.0])?)
    }

    pub(crate) fn count_urgent_marks(&self, topic: Topic) -> Result<u64, Error> {
        let query = formatcp!("SELECT count(*) FROM {SHOWN_MARKS} AND topic = ?");
        Ok(self.gate.query_optional(query, [topic.0], |row| row.get(0))?.unwrap_or(0))
    }
}
