//! The revocations that this device knows, from any group or lookup. They bind it in every group.

use std::collections::BTreeSet;

use hoska_gate::Tables;
use hoska_group::{Contact, DeviceId, Group, RevocationTarget, UserId, UserLog};
use hoska_wire::{EventId, Topic, codec};

use super::revocation_order::RevocationOrder;
use crate::rows::query_decoded;
use hoska_base::Error;
use hoska_store::decode;

/// More than a stolen device can fill after its revocation, with one fork per live sibling.
const MAX_DISPLACED_LOGS_PER_USER: usize = 32;

#[derive(Default)]
pub struct LogCache {
    /// Groups that lack no revocation that this device knows from elsewhere.
    groups_with_current_logs: BTreeSet<Topic>,
    revocation_order: RevocationOrder,
}

impl LogCache {
    pub(super) fn clear(&mut self) {
        self.groups_with_current_logs.clear();
    }
}

/// The tables `revoking_users`, `displaced_logs` and `revoked_devices`. `own` is the contact of this
/// device's user, if it has one.
pub struct UserLogs<'a> {
    tables: Tables<'a>,
    cache: &'a mut LogCache,
}

impl<'a> UserLogs<'a> {
    pub fn new(tables: Tables<'a>, cache: &'a mut LogCache) -> Self {
        Self { tables, cache }
    }

    /// Returns the user's log as merged from all sources, if [`Self::store_log`] has any.
    pub fn find_revoking_log(&self, user: UserId) -> Result<Option<UserLog>, Error> {
        let query = "SELECT log FROM revoking_users WHERE user = ?";
        query_decoded(&self.tables, query, [user.0])
    }

    /// Like [`Self::find_revoking_log`], and for the own user its whole log. The result includes the
    /// displaced logs, so it may be too long to encode.
    pub fn find_known_log(
        &self,
        own: Option<&Contact>,
        user: UserId,
    ) -> Result<Option<UserLog>, Error> {
        let log = match own {
            Some(own) if own.log.user_id() == user => Some(own.log.clone()),
            _ => self.find_revoking_log(user)?,
        };
        let logs = log.into_iter().chain(self.list_displaced_logs(user)?);
        Ok(logs.reduce(|union, log| union.to_union(&log)))
    }

    /// Lists the logs of `user` that were too long to merge. A key event can carry them separately.
    pub fn list_displaced_logs(&self, user: UserId) -> Result<Vec<UserLog>, Error> {
        let query = "SELECT log FROM displaced_logs WHERE user = ?";
        let rows: Vec<Vec<u8>> = self.tables.query_all(query, [user.0], |row| row.get(0))?;
        rows.iter().map(|bytes| decode(bytes)).collect()
    }

    /// Stores a verified `log` that is too long to merge, unless it changes no device.
    pub fn record_displaced_log(
        &mut self,
        own: Option<&Contact>,
        log: &UserLog,
    ) -> Result<(), Error> {
        let user = log.user_id();
        if self.find_known_log(own, user)?.is_some_and(|known| known.lacks_entries_of(log)) {
            let row = (user.0, codec::encode(log));
            self.tables.execute("INSERT INTO displaced_logs VALUES (?, ?)", row)?;
            self.tables.execute(
                "DELETE FROM displaced_logs WHERE rowid IN (SELECT rowid FROM displaced_logs
                 WHERE user = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
                (user.0, MAX_DISPLACED_LOGS_PER_USER),
            )?;
            self.cache.groups_with_current_logs.clear();
        }
        Ok(())
    }

    /// Returns whether any log revokes `device` of `log`, even one that was too large to merge.
    pub fn is_revoked(&self, log: &UserLog, device: DeviceId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM revoked_devices WHERE user = ? AND device = ? AND has_recovery_link >= ?";
        let has_recovery_link = log.to_revocation_target(device).has_recovery_link;
        Ok(self.tables.has_row(query, (log.user_id().0, device.0, has_recovery_link))?)
    }

    /// Adds the known revocations to `log`. It fails if `log` needs one for which a stolen device
    /// has left no room.
    pub fn merge_revocations(&self, log: &mut UserLog) -> Result<(), Error> {
        let (user, original) = (log.user_id(), log.clone());
        let Some(known) = self.find_revoking_log(user)? else { return Ok(()) };
        let targets = self.tables.query_all(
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

    /// Merges the verified `log` into the stored one of its user.
    pub fn store_log(&mut self, own: Option<&Contact>, log: &UserLog) -> Result<(), Error> {
        let user = log.user_id();
        let known = self.find_revoking_log(user)?;
        if known.as_ref().is_some_and(|known| known.generation() < log.generation()) {
            // A reset can keep a device that a stolen one has revoked.
            self.tables.execute("DELETE FROM revoked_devices WHERE user = ?", [user.0])?;
        }
        let (has_changed, mut merged) = match known {
            None => (Ok(true), log.clone()),
            Some(mut known) => (known.merge(log), known),
        };
        for device in log.iter_revoked_devices().filter(|_| log.generation() == merged.generation())
        {
            let has_recovery_link = log.to_revocation_target(device).has_recovery_link;
            let insert = "INSERT OR IGNORE INTO revoked_devices VALUES (?, ?, ?, ?)";
            self.tables
                .execute(insert, (user.0, device.0, has_recovery_link, has_changed.is_err()))?;
        }
        if has_changed.is_err() {
            self.record_displaced_log(own, log)?;
        }
        if has_changed != Ok(false) && (log.has_exclusions() || merged.has_exclusions()) {
            self.cache.revocation_order.record_log_change(user);
        }
        if merged.adopt_sibling_keys(log) || has_changed == Ok(true) {
            debug_assert_eq!(merged.user_id(), user, "a merge has changed the user of a log");
            let replace = "REPLACE INTO revoking_users VALUES (?, ?)";
            self.tables.execute(replace, (user.0, codec::encode(&merged)))?;
            self.cache.groups_with_current_logs.clear();
        }
        Ok(())
    }

    /// Lists the stored logs of `users`. Of the own user, it lists only those that its log has no room for.
    pub fn list_revoking_logs(
        &self,
        own_user: UserId,
        users: impl Iterator<Item = UserId>,
    ) -> Result<Vec<UserLog>, Error> {
        let mut logs = Vec::new();
        let has_displaced_logs = self.tables.has_row("SELECT 1 FROM displaced_logs", [])?;
        for user in users {
            if user != own_user {
                logs.extend(self.find_revoking_log(user)?);
            }
            if has_displaced_logs {
                logs.extend(self.list_displaced_logs(user)?);
            }
        }
        Ok(logs)
    }

    /// Returns true if the stored log of another member has entries that `group` lacks, or that of a
    /// dropped user a revocation. A concurrent readmission would share the current key with its devices.
    pub fn lacks_member_revocation(
        &mut self,
        own_user: UserId,
        group: &Group,
    ) -> Result<bool, Error> {
        if self.cache.groups_with_current_logs.contains(&group.id()) {
            return Ok(false);
        }
        let is_missing = |log: &UserLog| {
            group.lacks_log_entries(log)
                || (group.lacks_former_revocation(log)
                    && group.find_dropped_user(log.user_id()).is_some())
        };
        if self.list_revoking_logs(own_user, group.iter_granted_users())?.iter().any(is_missing) {
            return Ok(true);
        }
        self.cache.groups_with_current_logs.insert(group.id());
        Ok(false)
    }

    /// Call it when the members or devices of `topic` change.
    pub fn forget_comparison(&mut self, topic: Topic) {
        self.cache.groups_with_current_logs.remove(&topic);
    }

    /// Lists the users with a stored log.
    pub fn list_users(&self) -> Result<Vec<UserId>, Error> {
        Ok(self
            .tables
            .query_all("SELECT user FROM revoking_users", [], |row| row.get(0).map(UserId))?)
    }

    /// Records that this device has made `key_id` with the logs that it knows now.
    pub fn record_own_key(&mut self, topic: Topic, key_id: EventId) {
        self.cache.revocation_order.record_own_key(topic, key_id);
    }

    /// See [`RevocationOrder::precedes_keys`].
    pub fn precedes_keys(&self, group: &Group) -> bool {
        self.cache.revocation_order.precedes_keys(group)
    }
}
