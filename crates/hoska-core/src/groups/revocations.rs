//! The revocations that this device knows, from any group or lookup. They bind it in every group.

use hoska_group::{DeviceId, RevocationTarget, UserId, UserLog};
use hoska_wire::codec;

use crate::rows::query_decoded;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_store::decode;

/// More than a stolen device can fill after its revocation, with one fork per live sibling.
const MAX_DISPLACED_LOGS_PER_USER: usize = 32;

impl Transaction<'_> {
    /// Returns the user's log as merged from all sources, if [`Self::record_log`] has any.
    pub fn find_revoking_log(&self, user: UserId) -> Result<Option<UserLog>, Error> {
        let query = "SELECT log FROM revoking_users WHERE user = ?";
        query_decoded(&self.gate, query, [user.0])
    }

    /// Like [`Self::find_revoking_log`], and for the own user its whole log. The result includes the
    /// displaced logs, so it may be too long to encode.
    pub fn find_known_log(&self, user: UserId) -> Result<Option<UserLog>, Error> {
        let log = match &self.memory.contact {
            Some(own) if own.log.user_id() == user => Some(own.log.clone()),
            _ => self.find_revoking_log(user)?,
        };
        let logs = log.into_iter().chain(self.list_displaced_logs(user)?);
        Ok(logs.reduce(|union, log| union.to_union(&log)))
    }

    /// Lists the logs of `user` that were too long to merge. A key event can carry them separately.
    pub fn list_displaced_logs(&self, user: UserId) -> Result<Vec<UserLog>, Error> {
        let query = "SELECT log FROM displaced_logs WHERE user = ?";
        let rows: Vec<Vec<u8>> = self.gate.query_all(query, [user.0], |row| row.get(0))?;
        rows.iter().map(|bytes| decode(bytes)).collect()
    }

    /// Stores a verified `log` that is too long to merge, unless it changes no device.
    pub fn record_displaced_log(&mut self, log: &UserLog) -> Result<(), Error> {
        let user = log.user_id();
        if self.find_known_log(user)?.is_some_and(|known| known.lacks_entries_of(log)) {
            let row = (user.0, codec::encode(log));
            self.gate.execute("INSERT INTO displaced_logs VALUES (?, ?)", row)?;
            self.gate.execute(
                "DELETE FROM displaced_logs WHERE rowid IN (SELECT rowid FROM displaced_logs
                 WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
                (user.0, MAX_DISPLACED_LOGS_PER_USER),
            )?;
            self.memory.groups_with_current_logs.clear();
        }
        Ok(())
    }

    /// Returns whether any log revokes `device` of `log`, even one that was too large to merge.
    pub fn is_revoked(&self, log: &UserLog, device: DeviceId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM revoked_devices WHERE user = ? AND device = ? AND has_recovery_link >= ?";
        let has_recovery_link = log.to_revocation_target(device).has_recovery_link;
        Ok(self.gate.has_row(query, (log.user_id().0, device.0, has_recovery_link))?)
    }

    /// Adds the known revocations to `log`. It fails if `log` needs one for which a stolen device
    /// has left no room.
    pub fn merge_revocations(&self, log: &mut UserLog) -> Result<(), Error> {
        let (user, original) = (log.user_id(), log.clone());
        let Some(known) = self.find_revoking_log(user)? else { return Ok(()) };
        let targets = self.gate.query_all(
            "SELECT device, has_recovery_link FROM revoked_devices
             WHERE user = ? AND (is_displaced OR ?)",
            (user.0, log.merge(&known).is_err()),
            |row| {
                Ok(RevocationTarget {
                    device: DeviceId(row.get(0)?),
                    has_recovery_link: row.get(1)?,
                })
            },
        )?;
        original.find_missing_revocation(&known, &targets).map_or(Ok(()), |device| {
            Err(Error::NotPermitted(format!(
                "device {device} of user {user} is revoked, and the user's log has no room for \
                 that; use a contact that has the revocation"
            )))
        })
    }

    /// Like [`Self::record_log`], for a log that groups carry anyway unless it excludes a device.
    pub fn record_revocations(&mut self, log: &UserLog) -> Result<(), Error> {
        if log.has_exclusions() || self.find_revoking_log(log.user_id())?.is_some() {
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
        let known = self.find_revoking_log(user)?;
        if known.as_ref().is_some_and(|known| known.generation() < log.generation()) {
            // A reset can keep a device that a stolen one has revoked.
            self.gate.execute("DELETE FROM revoked_devices WHERE user = ?", [user.0])?;
        }
        let (has_changed, mut merged) = match known {
            None => (Ok(true), log.clone()),
            Some(mut known) => (known.merge(log), known),
        };
        for device in log.iter_revoked_devices().filter(|_| log.generation() == merged.generation())
        {
            let has_recovery_link = log.to_revocation_target(device).has_recovery_link;
            let insert = "INSERT OR IGNORE INTO revoked_devices VALUES (?, ?, ?, ?)";
            self.gate
                .execute(insert, (user.0, device.0, has_recovery_link, has_changed.is_err()))?;
        }
        if has_changed.is_err() {
            self.record_displaced_log(log)?;
        }
        if has_changed != Ok(false) && (log.has_exclusions() || merged.has_exclusions()) {
            self.memory.revocation_order.record_log_change(user);
        }
        if merged.adopt_sibling_keys(log) || has_changed == Ok(true) {
            let replace = "REPLACE INTO revoking_users VALUES (?, ?)";
            self.gate.execute(replace, (user.0, codec::encode(&merged)))?;
            self.memory.groups_with_current_logs.clear();
        }
        Ok(())
    }
}
