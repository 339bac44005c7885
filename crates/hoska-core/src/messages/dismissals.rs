//! Passes the user's dismissals to a new device, which would otherwise mark every urgent message
//! in the history. Messages that the linking device has not dismissed, or lacks, keep their marks.

use std::collections::BTreeSet;

use hoska_group::{DeviceKeys, Notice, UserLog};
use hoska_wire::{Class, EventId};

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
        for (topic, epoch) in self.buckets.list_class_epochs(Class::Urgent)? {
            for id in self.buckets.list_ids(topic, Class::Urgent, epoch)? {
                if !self.gate.has_row("SELECT 1 FROM urgent_marks WHERE id = ?", [id.0])?
                    && let Some(message) = self.find_message(topic, id)?
                    && message.author.author.user != own_user
                {
                    ids.insert(id);
                }
            }
        }
        Ok(ids)
    }
}
