//! Records a user's log from any source, and reacts if it excludes devices of the own user.

use hoska_group::UserLog;

use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Like [`Self::record_log`], for a log that groups carry anyway unless it excludes a device.
    pub fn record_revocations(&mut self, log: &UserLog) -> Result<(), Error> {
        if log.has_exclusions() || self.user_logs.find_revoking_log(log.user_id())?.is_some() {
            self.record_log(log)?;
        }
        Ok(())
    }

    /// Stores `log`, whose signatures must be verified, so that this device takes it to every group.
    pub fn record_log(&mut self, log: &UserLog) -> Result<(), Error> {
        let user = log.user_id();
        self.record_excluding_log(log)?;
        if let Some(own) = self.memory.contact.as_ref().filter(|own| own.log.user_id() == user) {
            // The stored union would not keep the devices of a generation that a reset discards.
            let (mut merged, devices) = (own.log.clone(), log.iter_live_devices().copied());
            if merged.merge(log).is_ok() && merged.is_live(self.memory.secrets.id()) {
                self.notify_excluded_siblings(&merged, &Vec::from_iter(devices))?;
            }
        }
        self.user_logs.store_log(self.memory.contact.as_deref(), log)
    }
}
