//! Tells the topics that the device can read from those whose events it only forwards.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::RecoveryInbox;
use hoska_wire::Topic;

use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Lists the inboxes and the groups that the device is in, is invited to or waits for. It can
    /// obtain the keys of no other topic, so it only carries their held events.
    pub fn list_own_topics(&self) -> Result<BTreeSet<Topic>, Error> {
        let groups =
            self.groups.list_topics(|row| row.is_live() || row.is_pending || row.is_dropped)?;
        let topics = groups.into_iter().chain(self.invitations.list_topics()?);
        let recovery_inbox = self.memory.recovery_inbox.as_ref().map(RecoveryInbox::topic);
        let inboxes = recovery_inbox.into_iter().chain(self.find_subscribed_sibling_inbox()?);
        Ok(topics.chain(inboxes).chain([self.memory.get_inbox()]).collect())
    }

    /// Returns the number of held events of each topic that the device only carries.
    pub fn list_forwarded_counts(&self) -> Result<BTreeMap<Topic, u64>, Error> {
        let mut counts = self.gate.list_held_counts()?;
        if !counts.is_empty() {
            let own_topics = self.list_own_topics()?;
            counts.retain(|topic, _| !own_topics.contains(topic));
        }
        Ok(counts)
    }
}
