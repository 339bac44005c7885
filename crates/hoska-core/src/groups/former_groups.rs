//! A former member compares one control epoch beyond its heads, which may have a key for it. It stores
//! none of the other keys there. See `journal/bugs/removed-member-misses-earlier-messages.md`.

use std::collections::BTreeSet;

use hoska_group::unwrap_secret;
use hoska_wire::Envelope;

use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Returns `envelopes` without the keys that this device cannot open in groups that it is no longer
    /// in, and without the events under those. Relays supply them again if it subscribes to the group.
    pub fn omit_later_keys(
        &mut self,
        mut envelopes: Vec<Envelope>,
    ) -> Result<Vec<Envelope>, Error> {
        let mut key_ids = BTreeSet::new();
        let mut opened_topics = BTreeSet::new();
        for key in envelopes.iter().filter(|envelope| envelope.key_seal().is_some()) {
            if !self.is_beyond_membership(key)? {
                continue;
            }
            if unwrap_secret(key, &self.memory.secrets).is_some()
                || self.find_control_key(key)?.is_some()
            {
                opened_topics.insert(key.topic());
            } else if self.gate.get_state(key.id())?.is_none()
                && !self.gate.has_waiters(key.id())?
            {
                key_ids.insert(key.id());
            }
        }
        if !key_ids.is_empty() {
            envelopes.retain(|envelope| {
                opened_topics.contains(&envelope.topic())
                    || !key_ids.contains(&envelope.header().key_id().unwrap_or(envelope.id()))
            });
        }
        Ok(envelopes)
    }

    fn is_beyond_membership(&self, key: &Envelope) -> Result<bool, Error> {
        let query = "SELECT 1 FROM groups
                     WHERE topic = ? AND last_epoch < ? AND NOT is_pending AND NOT is_dropped
                     AND topic NOT IN (SELECT topic FROM invitations UNION ALL SELECT topic FROM unsynced_leaves
                                       UNION ALL SELECT topic FROM key_requests WHERE needs_sync)";
        Ok(self.gate.has_row(query, (key.topic().0, key.header().epoch))?
            && !self.memory.is_revoked())
    }
}
