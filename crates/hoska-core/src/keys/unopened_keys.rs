//! The wait for keys that hide an exclusion from this device, and an admin's way to end it.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_group::{Group, UserId};
use hoska_wire::{Envelope, EventId, Topic};

use crate::Engine;
use crate::groups::unopened_events::{self, BlockingEvent};
use crate::transaction::Transaction;

impl Engine {
    /// Lets all members send although they cannot open `keys`, which may hide a removal. It needs an
    /// admin, and ignores the keys that are not among the group's `unopened_keys` any more.
    pub fn dismiss_keys(&mut self, group_id: GroupId, keys: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            let (mut blocking_keys, keys) =
                (transaction.list_blocking_keys(group_id)?, BTreeSet::from_iter(keys));
            blocking_keys.retain(|id| keys.contains(id));
            if blocking_keys.is_empty() {
                return Err(Error::from_argument(
                    "keys",
                    "none is among the group's unopened_keys",
                ));
            }
            transaction.rotate_before_membership_event(group_id)?;
            transaction.author_events(group_id, |group, local, rng| {
                group.dismiss_keys(local, &blocking_keys, rng)
            })
        })
    }
}

impl Transaction<'_> {
    /// Lists the unopened events, and the announcements of earlier releases, that block `topic`.
    pub fn list_blocking_events(&mut self, topic: Topic) -> Result<Vec<BlockingEvent>, Error> {
        let mut events = unopened_events::list_blocking_events(&self.gate, topic)?;
        events.extend(self.list_blocking_announcements(topic)?);
        Ok(events)
    }

    /// Lists the keys of [`Self::list_blocking_events`] by ID, if this device is live.
    pub fn list_blocking_keys(&mut self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let events = if self.groups.is_live_in(topic)? {
            self.list_blocking_events(topic)?
        } else {
            Vec::new()
        };
        Ok(BTreeSet::from_iter(events.iter().map(|event| event.key_id)).into_iter().collect())
    }

    /// Records the proof of the control event `envelope`, which this device cannot apply now.
    pub(crate) fn record_unopened_event(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let Some(group) = self.groups.find_group(envelope.topic())? else { return Ok(()) };
        // The events under a key may have arrived before the create event, and the key only now.
        if envelope.key_seal().is_some() {
            unopened_events::record_held_events(&self.gate, &group, vec![envelope.id()])?;
            if unopened_events::invalidate_verdicts(&self.gate, envelope.id())? {
                self.changed_groups.insert(group.id());
            }
        }
        if unopened_events::record_event(&self.gate, &group, envelope)? {
            self.changed_groups.insert(group.id());
        }
        Ok(())
    }

    /// Judges the unopened events of `group`, and takes the revocations that they and the announcements
    /// show. Both bind what this device seals next.
    pub(crate) fn evaluate_unopened_events(&mut self, group: &Group) -> Result<(), Error> {
        let query = "SELECT user FROM deferred_ratifications WHERE topic = ?";
        let deferred_users =
            self.gate.query_all(query, [group.id().0], |row| row.get(0).map(UserId))?;
        let mut logs = unopened_events::update_verdicts(&self.gate, group, &deferred_users)?;
        logs.extend(self.list_announced_logs(group)?);
        for log in logs.iter().filter(|log| group.lacks_log_entries(log)) {
            match log.user_id() == self.get_user_id()? {
                true => self.merge_own_log(log)?,
                false => self.record_log(log)?,
            }
        }
        Ok(())
    }
}
