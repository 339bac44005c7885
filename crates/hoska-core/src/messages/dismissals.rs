//! Passes the user's dismissals to a new device, which would otherwise mark every urgent message
//! in the history. Messages that the linking device has not dismissed, or lacks, keep their marks.

use std::collections::BTreeSet;

use hoska_group::{DeviceKeys, Notice, UserLog};
use hoska_wire::{Class, Epoch, EventId, Topic};

use crate::transaction::Transaction;
use hoska_base::Error;

const MAX_NOTICE_ID_COUNT: usize = 4096;

impl Transaction<'_> {
    /// Sends the urgent messages that have no mark on this device to the sibling `recipient`.
    pub fn share_dismissals(&mut self, recipient: &DeviceKeys) -> Result<(), Error> {
        let log = self.get_signer()?.contact.log.clone();
        for ids in Vec::from_iter(self.list_dismissed_ids()?).chunks(MAX_NOTICE_ID_COUNT) {
            let notice = Notice::Dismissals { log: log.clone(), ids: ids.to_vec() };
            self.send_notice(recipient, &notice)?;
        }
        Ok(())
    }

    /// Removes the marks of `ids`, or prevents them, if `log` proves that `sender` is a live sibling.
    pub fn receive_dismissals(
        &mut self,
        sender: DeviceKeys,
        log: &UserLog,
        ids: &[EventId],
    ) -> Result<(), Error> {
        self.merge_own_log(log)?;
        if !self.get_signer()?.contact.log.iter_live_devices().any(|device| device.keys == sender) {
            return Ok(());
        }
        for id in ids {
            self.gate.execute("INSERT OR IGNORE INTO sibling_dismissals VALUES (?)", [id.0])?;
            self.gate.execute("DELETE FROM urgent_marks WHERE id = ?", [id.0])?;
        }
        Ok(())
    }

    fn list_dismissed_ids(&mut self) -> Result<BTreeSet<EventId>, Error> {
        let query = "SELECT id FROM sibling_dismissals";
        let mut ids =
            BTreeSet::from_iter(self.gate.query_all(query, [], |row| row.get(0).map(EventId))?);
        let own_user = self.get_user_id()?;
        self.buckets.flush(&self.gate)?;
        let query = "SELECT DISTINCT topic, epoch FROM buckets WHERE class = ?";
        let epochs: Vec<(_, Epoch)> =
            self.gate.query_all(query, [Class::Urgent as u8], |row| row.try_into())?;
        for (topic, epoch) in epochs {
            for id in self.list_ids(Topic(topic), Class::Urgent, epoch)? {
                if !self.gate.has_row("SELECT 1 FROM urgent_marks WHERE id = ?", [id.0])?
                    && let Some(message) = self.find_message(Topic(topic), id)?
                    && message.author.author.user != own_user
                {
                    ids.insert(id);
                }
            }
        }
        Ok(ids)
    }
}
