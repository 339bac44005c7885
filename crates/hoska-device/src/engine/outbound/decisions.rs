//! The events that a review authors: a succession, ratifications, cutoffs and repeated exclusions.

use hoska_group::{DecisionOptions, Group, LastSeen, SyncProgress, UserId};
use hoska_wire::{Envelope, Topic};

use crate::Error;
use crate::engine::transaction::{Facet, Transaction};

/// Returns true if a synced device of `user` has anything to author in a review of `group`.
pub(super) fn has_pending_decision(group: &Group, user: UserId) -> bool {
    !group.list_decisions(user, SyncProgress::Messages, &[]).is_empty()
        || group.is_successor(user)
        || group.has_exclusions_to_repeat(user)
}

impl Transaction<'_> {
    /// Authors what `progress` allows. Each step can give the next one work.
    pub(super) fn decide_exclusions(
        &mut self,
        topic: Topic,
        progress: SyncProgress,
    ) -> Result<(), Error> {
        self.rotate_if_logs_are_missing(topic)?;
        let user = self.get_user_id()?;
        // The last admin cannot leave, so a user who is leaving lets the next member succeed.
        if self.get_joined_group(topic)?.is_successor(user) && !self.has_queued_leave(topic)? {
            self.rotate_before_membership_event(topic)?;
            self.author_events(topic, |group, local, rng| group.succeed(local, rng))?;
        }
        self.ratify_and_cut_off(topic, progress)?;
        if self.get_joined_group(topic)?.has_exclusions_to_repeat(user) {
            self.rotate_before_membership_event(topic)?;
            self.author_events(topic, |group, local, rng| group.repeat_exclusions(local, rng))?;
            self.start_local_review(topic)?;
        }
        Ok(())
    }

    fn ratify_and_cut_off(&mut self, topic: Topic, progress: SyncProgress) -> Result<(), Error> {
        let (user, distrusted) = (self.get_user_id()?, self.list_distrusted(topic, true)?);
        let list_decisions = |transaction: &mut Self| {
            Ok::<_, Error>(transaction.get_joined_group(topic)?.list_decisions(
                user,
                progress,
                &distrusted,
            ))
        };
        if list_decisions(self)?.is_empty() {
            return Ok(());
        }
        self.rotate_before_membership_event(topic)?;
        let mut decisions = Vec::new();
        for decision in list_decisions(self)? {
            let last_seen = self.list_covered_messages(topic, decision.user)?;
            decisions.push((decision, last_seen));
        }
        let unreadable_keys = self.list_unreadable_keys(topic)?;
        let users = Vec::from_iter(self.get_joined_group(topic)?.iter_granted_users());
        let logs = self.list_revoking_logs(users.into_iter())?;
        let options = DecisionOptions {
            distrusted: &distrusted,
            unreadable_keys: &unreadable_keys,
            logs: &logs,
        };
        self.author_events(topic, |group, local, rng| {
            group.decide(local, decisions, progress, options, rng)
        })
    }

    /// Returns the `last_seen` of a cutoff for `user`.
    pub(super) fn list_covered_messages(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<Vec<LastSeen>, Error> {
        let mut last_seen = self.list_last_seen(topic, |author| author.user == user)?;
        if let Some(epoch) = self.find_last_missed_epoch(topic)? {
            self.get_joined_group(topic)?.cover_expired_messages(user, epoch, &mut last_seen);
        }
        Ok(last_seen)
    }

    /// Lists the key events that this device cannot open, or that have messages which it cannot read.
    fn list_unreadable_keys(&mut self, topic: Topic) -> Result<Vec<Envelope>, Error> {
        let mut key_ids = self.gate.list_facet_roots(topic, Facet::CONTROL_KEY)?;
        key_ids.extend(self.gate.list_facet_roots(topic, Facet::SECRET)?);
        let group = self.get_joined_group(topic)?;
        let first_epoch = group.find_first_epoch(self.get_user_id()?);
        for key_id in group.list_keys() {
            if group.get_epoch(key_id) >= first_epoch
                && self.find_verified_secret(key_id)?.is_none()
                && !self.gate.list_opaque(&key_id.key_prefix().0)?.is_empty()
            {
                key_ids.push(key_id);
            }
        }
        key_ids.into_iter().filter_map(|id| self.find_envelope(id).transpose()).collect()
    }
}
