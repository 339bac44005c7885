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
                || self.keyring.find_control_key(key)?.is_some()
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
        let (topic, epoch) = (key.topic(), key.header().epoch);
        let query = "SELECT 1 FROM unsynced_leaves WHERE topic = ?1
                     UNION ALL SELECT 1 FROM key_requests WHERE topic = ?1 AND needs_sync";
        let row = self.groups.find_row(topic)?.filter(|row| !row.is_pending && !row.is_dropped);
        Ok(row.and_then(|row| row.last_epoch).is_some_and(|last_epoch| last_epoch < epoch)
            && !self.invitations.has_invitation(topic)?
            && !self.gate.has_row(query, [topic.0])?
            && !self.memory.is_revoked())
    }
}
