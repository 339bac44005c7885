//! The revocations that this device knows, from any group or lookup. They bind it in every group.

use hoska_group::{Author, UserId, UserLog};
use hoska_wire::codec;

use super::query_decoded;
use crate::Error;
use crate::engine::transaction::Transaction;

impl Transaction<'_> {
    /// Returns the user's log as merged from all sources, if it revokes a device.
    pub fn find_revoking_log(&self, user: UserId) -> Result<Option<UserLog>, Error> {
        let query = "SELECT log FROM revoking_users WHERE user = ?";
        query_decoded(&self.gate, query, [user.0])
    }

    /// Unlike [`Self::find_revoking_log`], this covers logs that were too large to merge.
    pub fn is_revoked(&self, author: Author) -> Result<bool, Error> {
        let query = "SELECT 1 FROM revoked_devices WHERE user = ? AND device = ?";
        Ok(self.gate.has_row(query, (author.user.0, author.device.0))?)
    }

    /// Stores the revocations of `log`, whose signatures must be verified.
    pub fn record_revocations(&mut self, log: &UserLog) -> Result<(), Error> {
        let user = log.user_id();
        for device in log.iter_revoked_devices() {
            let insert = "INSERT OR IGNORE INTO revoked_devices VALUES (?, ?)";
            self.gate.execute(insert, (user.0, device.0))?;
        }
        let (has_changed, merged) = match self.find_revoking_log(user)? {
            None => (log.iter_revoked_devices().next().is_some(), log.clone()),
            Some(mut known) => (known.merge(log) == Ok(true), known),
        };
        if has_changed {
            let replace = "REPLACE INTO revoking_users VALUES (?, ?)";
            self.gate.execute(replace, (user.0, codec::encode(&merged)))?;
            self.memory.groups_with_current_logs.clear();
        }
        Ok(())
    }
}
