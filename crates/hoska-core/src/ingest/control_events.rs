//! The processor of create, key and membership events.

use hoska_gate::{Candidate, Condition, Ready};
use hoska_group::{Action, Author, ControlEvent, ControlKey, Notice, Rejection, SharedKey};
use hoska_wire::{Envelope, EventId, Topic};

use crate::events::ConditionKind;
use crate::events::discarded_events;
use crate::groups::unopened_events;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// A create or key event is decrypted before its dependencies are applied, because it holds
    /// their control keys: that is how a joiner opens the history from its own key backwards.
    pub(crate) fn process_key(
        &mut self,
        candidate: Candidate,
        envelope: &Envelope,
    ) -> Result<(), Error> {
        self.recheck_announced_key(envelope.topic(), envelope.id())?;
        let Some(control_key) = self.keyring.find_control_key(envelope)? else {
            let condition =
                Condition { id: envelope.id(), condition_kind: ConditionKind::CONTROL_KEY };
            self.recheck_reactivation(envelope.topic())?;
            self.gate.hold(candidate, condition)?;
            return self.record_unopened_event(envelope);
        };
        let event = match ControlEvent::open(envelope, &control_key) {
            Ok(event) => event,
            Err(Rejection::Unsupported) => {
                // Its author may be unknown until its dependencies are applied.
                let dependencies = envelope.header().iter_dependencies();
                let Some(ready) = self.gate.check(candidate, dependencies)? else { return Ok(()) };
                return self.hold_unsupported(ready, envelope, &control_key);
            }
            Err(rejection) => return self.reject_control(candidate, rejection),
        };
        self.add_held_keys(envelope.topic(), &event)?;
        match self.gate.check(candidate, envelope.header().iter_dependencies())? {
            Some(ready) => self.apply_control(ready, envelope, &event, control_key),
            None => self.record_unopened_event(envelope),
        }
    }

    pub(crate) fn process_membership(
        &mut self,
        candidate: Candidate,
        envelope: &Envelope,
        key_id: EventId,
    ) -> Result<(), Error> {
        let Some(ready) = self.gate.check(candidate, envelope.header().iter_dependencies())? else {
            return self.record_unopened_event(envelope);
        };
        let group = self.groups.find_group(envelope.topic())?;
        let Some(control_key) = group.and_then(|group| group.get_control_key(key_id).cloned())
        else {
            return self.reject_control(ready.into(), Rejection::InvalidDependency(key_id));
        };
        match ControlEvent::open(envelope, &control_key) {
            Ok(event) => self.apply_control(ready, envelope, &event, control_key),
            Err(Rejection::Unsupported) => self.hold_unsupported(ready, envelope, &control_key),
            Err(rejection) => self.reject_control(ready.into(), rejection),
        }
    }

    fn hold_unsupported(
        &mut self,
        ready: Ready,
        envelope: &Envelope,
        control_key: &ControlKey,
    ) -> Result<(), Error> {
        self.forget_unopened_event(envelope.topic(), envelope.id())?;
        self.record_unsupported(envelope, control_key)?;
        self.hold_for_upgrade(ready.into())
    }

    /// Adds the control keys that `event` holds to the keyring, unless their events are applied.
    pub fn add_held_keys(&mut self, topic: Topic, event: &ControlEvent) -> Result<(), Error> {
        let group = self.groups.find_group(topic)?;
        for (key_id, control_key) in event.held_keys() {
            if !group.as_ref().is_some_and(|group| group.contains(*key_id)) {
                self.keyring.add_candidate(
                    &mut self.gate,
                    *key_id,
                    &SharedKey::Control(control_key.clone()),
                )?;
            }
        }
        Ok(())
    }

    fn apply_control(
        &mut self,
        ready: Ready,
        envelope: &Envelope,
        event: &ControlEvent,
        control_key: ControlKey,
    ) -> Result<(), Error> {
        let (id, topic) = (envelope.id(), envelope.topic());
        let live_siblings = self.list_live_siblings(topic)?;
        self.record_if_distrusted(topic, event)?;
        if let Err(rejection) = self.update_group(topic, event)? {
            return self.reject_control(ready.into(), rejection);
        }
        let sequence = self.groups.settle_event(&mut self.gate, ready, control_key)?;
        self.buckets.edit_bucket(envelope)?.last_sequence = sequence;
        self.keyring.delete_control_candidates(id)?;
        self.invitations.close_invitations(&mut self.memory.changes, id)?;
        // Anyone can copy a commitment into a key that is rejected, so only an applied one counts.
        if let Some(seal) = envelope.key_seal().filter(|_| event.has_invitees()) {
            self.invitations
                .close_invitations(&mut self.memory.changes, EventId(seal.control_commitment))?;
        }
        self.clear_blockers(topic, id)?;
        self.forget_unopened_event(topic, id)?;
        if self.groups.is_pending_in(topic)? {
            self.recheck_reactivation(topic)?;
        }
        if event.is_grant() || id.0 == topic.0 {
            self.track_unconfirmed_grant(topic, id)?;
        }
        for action in event.list_actions() {
            if let Action::Restore(user) = action {
                self.memory.answer_log.forget_user(user);
            }
            if self.get_author().is_some_and(|own| action == Action::Remove(own.user)) {
                self.forget_released_events(topic)?;
            }
        }
        self.invite_concurrent_devices(topic, id)?;
        self.share_concurrent_key(topic, id, &live_siblings)
    }

    /// Validates `event` and applies it to the group in memory.
    fn update_group(
        &mut self,
        topic: Topic,
        event: &ControlEvent,
    ) -> Result<Result<(), Rejection>, Error> {
        let change = self.groups.apply_event(topic, event)?;
        if let Some(group) = &change.created_group {
            let key_ids = self.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?;
            unopened_events::record_held_events(&self.gate, group, key_ids)?;
            if self.gate.get_counts().expired > 0 {
                discarded_events::request_events(&mut self.gate, &mut self.buckets, topic)?;
            }
        }
        if change.has_new_view {
            self.user_logs.forget_comparison(topic);
        }
        // A key that is concurrent with a cutoff can be that of a message which it lists, and a
        // review can wait for a merging key.
        if change.created_group.is_some()
            || change.has_new_view
            || change.is_forked
            || self.memory.merge_schedule.is_first_wait(topic)
        {
            self.changed_groups.insert(topic);
        }
        Ok(change.verdict)
    }

    fn forget_unopened_event(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        self.changed_groups.extend(unopened_events::delete_event(&self.gate, id)?.then_some(topic));
        Ok(())
    }

    fn reject_control(&mut self, candidate: Candidate, rejection: Rejection) -> Result<(), Error> {
        self.invitations.close_invitations(&mut self.memory.changes, candidate.event().id)?;
        self.clear_blockers(candidate.event().topic, candidate.event().id)?;
        self.forget_unopened_event(candidate.event().topic, candidate.event().id)?;
        Ok(self.gate.reject(candidate, &rejection.to_string())?)
    }

    /// A device whose link is concurrent with a grant of its user may have applied a removal and
    /// stopped syncing. Neither author knew both events, so the members that do invite it.
    fn invite_concurrent_devices(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let (Some(group), Some(own)) = (self.groups.find_group(topic)?, self.get_author()) else {
            return Ok(());
        };
        for (entry, key_id) in group.list_uninvited_devices(id) {
            // The stored standing is stale if this transaction has admitted the own user.
            if entry.author != own && group.is_live(own) {
                self.send_notice(&entry.keys, &Notice::Invitation { group: topic, key_id })?;
            }
        }
        Ok(())
    }

    /// Lists the user's other devices that are live in a group that this device has joined.
    fn list_live_siblings(&mut self, topic: Topic) -> Result<Vec<Author>, Error> {
        let (Some(own), true) = (self.get_author(), self.groups.is_live_in(topic)?) else {
            return Ok(Vec::new());
        };
        let log = self.get_signer()?.contact.log.clone();
        let mut siblings: Vec<_> = log
            .iter_live_devices()
            .filter(|device| device.id != own.device)
            .map(|device| Author { user: own.user, device: device.id })
            .collect();
        if !siblings.is_empty() {
            let group = self.groups.get_joined_group(topic)?;
            siblings.retain(|&sibling| group.is_live(sibling));
        }
        Ok(siblings)
    }

    /// A key that is concurrent with a sibling's link has no wrap for it, although the user is
    /// entitled. Sharing it unasked also repairs a sibling that only exchanges files.
    fn share_concurrent_key(
        &mut self,
        topic: Topic,
        key_id: EventId,
        siblings: &[Author],
    ) -> Result<(), Error> {
        if siblings.is_empty() || self.keyring.find_verified_secret(key_id)?.is_none() {
            return Ok(());
        }
        let group = self.groups.get_joined_group(topic)?;
        let Some(key) = group.get_key_view(key_id) else { return Ok(()) };
        for &sibling in siblings {
            if key.view.find_index(sibling).is_none() {
                self.share_keys(&group, sibling, &[key_id])?;
            }
        }
        Ok(())
    }
}
