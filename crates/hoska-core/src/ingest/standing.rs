//! What follows from a change of a group's members or devices, or of the user's own log.
//!
//! This runs once per transaction, so that a long control history evaluates few views.

use std::time::Duration;

use hoska_gate::Condition;
use hoska_group::{Contact, Group, LogError, UserLog};
use hoska_wire::{EventId, Topic};

use crate::events::ConditionKind;
use crate::groups::state::EpochRange;
use crate::membership::reverted_removals::record_creator_removals;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{BlockerKind, Membership};

/// The sibling that changed the log has usually rotated in every group. Its key events get this
/// long to arrive before this device rotates too.
const ROTATION_DELAY: Duration = Duration::from_secs(2);
/// Other users' devices wait longer, by this much per device before them in the roster. Few of
/// those that know a revocation then rotate concurrently.
const ROTATION_JITTER_PER_DEVICE: Duration = Duration::from_millis(100);

impl Transaction<'_> {
    pub fn update_changed_groups(&mut self) -> Result<(), Error> {
        while let Some(topic) = self.changed_groups.pop_first() {
            let Some(group) = self.groups.find_group(topic)? else { continue };
            group.list_revoking_logs().iter().try_for_each(|log| self.record_revocations(log))?;
            let is_new = self.groups.find_epoch_range(topic)?.is_none();
            self.update_standing(&group)?;
            self.track_late_authors(&group)?;
            self.resolve_acknowledgments(topic)?;
            if is_new && self.groups.find_epoch_range(topic)?.is_some() {
                self.list_notices(topic)?
                    .iter()
                    .try_for_each(|notice| self.read_group_notice(notice))?;
            }
        }
        Ok(())
    }

    /// Makes `contact` the user of this device, and evaluates what arrived before that.
    pub(crate) fn adopt_user(&mut self, contact: Contact) -> Result<(), Error> {
        self.store_contact(contact)?;
        self.share_labels(|_| true)?;
        self.start_sibling_inbox_read()?;
        let inbox = EventId(self.memory.get_inbox().0);
        self.gate.satisfy(Condition { id: inbox, condition_kind: ConditionKind::LINK })?;
        for topic in self.groups.list_created_groups()? {
            self.changed_groups.insert(topic);
            for id in self.groups.find_group(topic)?.iter().flat_map(|group| group.list_keys()) {
                self.gate.satisfy(Condition { id, condition_kind: ConditionKind::SECRET })?;
            }
        }
        Ok(())
    }

    /// Handles the verified `log` of a notice, which can arrive before any group of its user.
    pub fn receive_log(&mut self, log: &UserLog) -> Result<(), Error> {
        if log.user_id() == self.get_user_id()? {
            return self.merge_own_log(log);
        }
        let previous = self.user_logs.find_revoking_log(log.user_id())?;
        self.record_log(log)?;
        self.update_changed_groups()?;
        if previous.is_none_or(|mut previous| previous.merge(log) == Ok(true)) {
            self.forward_log(log)?;
        }
        for topic in self.groups.list_live_groups()? {
            let group = self.groups.get_joined_group(topic)?;
            if group.lacks_log_entries(log) {
                self.schedule_log_delivery(&group)?;
            }
        }
        Ok(())
    }

    /// Adds the entries of `log` to the user's own, and schedules their entry into every group.
    pub fn merge_own_log(&mut self, log: &UserLog) -> Result<(), Error> {
        self.record_excluding_log(log)?;
        let previous = self.get_signer()?.contact;
        let mut merged = previous.log.clone();
        // Anyone can send another user's log, which is not an error of this device.
        let result = merged.merge(log);
        if let Err(LogError::TooLong(_) | LogError::TooLarge(_)) = result {
            self.user_logs.record_displaced_log(self.memory.contact.as_deref(), log)?;
        }
        if result == Ok(true) {
            let own_device = self.memory.secrets.id();
            // A reset can also reactivate a sibling, which needs the keys of former groups.
            if merged.is_live(own_device) != previous.log.is_live(own_device)
                || merged.generation() != previous.log.generation()
            {
                self.changed_groups
                    .extend(self.groups.list_epoch_ranges()?.into_iter().map(|(topic, _)| topic));
            }
            if merged.is_live(own_device) && merged.has_revocation_outside(Some(&previous.log)) {
                // The sibling that revoked may never reach a relay.
                self.publish_revocations(&merged)?;
            }
            // The author of a reset or revocation cannot tell the devices that it did not know.
            let devices = previous.log.iter_live_devices().copied();
            let unlisted =
                devices.filter(|it| it.id != own_device && merged.find_device(it.id).is_none());
            self.notify_excluded_siblings(&merged, &Vec::from_iter(unlisted))?;
            self.store_own_log(merged)?;
            self.share_labels(|device| !previous.log.is_live(device))?;
            self.groups.require_all_rotations()?;
            self.limit_work_delay(ROTATION_DELAY);
            self.repeat_revocations()?;
        }
        Ok(())
    }

    fn update_standing(&mut self, group: &Group) -> Result<(), Error> {
        let (topic, Some(author)) = (group.id(), self.get_author()) else { return Ok(()) };
        let Some(first_epoch) = group.find_first_epoch(author.user) else { return Ok(()) };
        for log in group.list_encodable_logs(author.user) {
            self.merge_own_log(&log)?;
        }
        self.evaluate_unopened_events(group)?;
        self.apply_announcements(group)?;
        let stored = self.groups.find_epoch_range(topic)?;
        // A revoked device cannot read the key event that revokes it, but its inbox has the log.
        let is_live = (group.is_live(author) || self.is_sole_member_reactivated(group, author)?)
            && self.get_signer()?.contact.log.is_live(author.device)
            && !self.has_stale_view(group, author)?;
        let last_epoch = (!is_live).then(|| {
            group.list_heads().into_iter().filter_map(|id| group.get_epoch(id)).max().unwrap_or(0)
        });
        let standing = EpochRange { first_epoch, last_epoch };
        if stored != Some(standing) {
            self.groups.store_epoch_range(group, standing, &mut self.memory.changes)?;
            if is_live {
                self.gate.resume_requests(topic)?;
            }
            if is_live && stored.is_some_and(|stored| stored.last_epoch.is_some()) {
                self.withdraw_drop_notices(group)?;
            }
        }
        // After a reported removal, a readmission may leave the standing as it was.
        self.show_readmitted_group(group)?;
        self.store_properties(group)?;
        record_creator_removals(&self.gate, group)?;
        self.groups.set_possible_reversal(topic, group.may_have_reverted_removals())?;
        self.groups.set_possible_gaps(topic, group.may_have_membership_gaps())?;
        if group.list_undecided_users().is_empty() {
            self.memory.ratification_waits.end_wait(topic);
        }
        self.reevaluate_restored_messages(group)?;
        self.review_failed_drafts(group)?;
        self.resume_key_requests(group)?;
        if is_live {
            self.update_holds(group)?;
            self.schedule_log_delivery(group)?;
            self.schedule_merge(group)?;
            self.notify_unaware_devices(group)?;
            self.report_removals(group)?;
            self.fail_overridden_additions(group)?;
            self.schedule_review(group)?;
        } else {
            self.end_review(topic)?;
            self.release_invitations(topic)?;
            // With an invitation, the events that admit this device are still to come.
            if !self.invitations.has_invitation(topic)? {
                self.delegate_log_delivery(topic)?;
                self.notify_after_exclusion(group)?;
            }
            self.share_keys_with_reactivated_siblings(group)?;
            if self.can_readmit_itself(group)? {
                self.groups.require_rotation(topic)?;
                self.memory.groups_with_work.insert(topic);
            }
        }
        // A reactivated device can have drafts, which wait for its admission.
        if let Some(cause) = self.find_send_refusal(topic)?
            && (!self.groups.is_pending_in(topic)? || self.groups.is_closed(topic)?)
        {
            self.fail_drafts(topic, cause)?;
        }
        // The change may have ended a block.
        if self.has_outbox_entries(topic)?
            || (is_live
                && (self.has_queued_removals(topic)?
                    || self.deferred_events.has_queued_keyrings(topic)?))
        {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(())
    }

    /// Stores what lists show, so that they load no group.
    pub fn store_properties(&mut self, group: &Group) -> Result<(), Error> {
        self.groups.store_properties(group, self.get_user_id()?)?;
        let (topic, membership) = (group.id(), self.get_membership(group.id())?);
        // A report of a removal may be false, so it ends no subscription of a member or dropped user.
        let is_dropped = self.find_blocker(topic)? == Some(BlockerKind::Dropped);
        if self.groups.set_wait_flags(topic, membership == Membership::DevicePending, is_dropped)? {
            self.memory.changes.has_new_interests = true;
            self.gate.resume_requests(topic)?;
        }
        Ok(())
    }

    /// Returns why this device can never seal a message in the group. A dropped user's drafts wait.
    pub fn find_send_refusal(&mut self, topic: Topic) -> Result<Option<&'static str>, Error> {
        if self.groups.is_closed(topic)? {
            return Ok(Some("the group is closed"));
        }
        let membership = self.get_membership(topic)?;
        let can_queue = matches!(membership, Membership::Member | Membership::Dropped);
        Ok((!can_queue).then(|| membership.describe()))
    }

    /// After a grant of an outdated contact, members that lack the revocation seal for its device.
    /// A device that has it therefore rotates without waiting for a message of its own.
    fn schedule_log_delivery(&mut self, group: &Group) -> Result<(), Error> {
        let delay = if group.lacks_log_entries(&self.get_signer()?.contact.log) {
            ROTATION_DELAY
        } else if self.user_logs.lacks_member_revocation(self.get_user_id()?, group)? {
            // The shortest delay is kept, so a rank that each change drew again would approach 0.
            let own = self.get_signer()?.as_local().to_author();
            let rank = group.get_current_view().find_index(own).unwrap_or(0) as u32;
            ROTATION_DELAY + ROTATION_JITTER_PER_DEVICE * rank
        } else {
            return Ok(());
        };
        self.groups.require_rotation(group.id())?;
        self.limit_work_delay(delay);
        Ok(())
    }

    /// Makes the groups that need a rotation or review work within `max_delay` of connected time.
    pub fn limit_work_delay(&mut self, max_delay: Duration) {
        let delay = self.memory.rotation_delay.get_or_insert(max_delay);
        *delay = max_delay.min(*delay);
    }
}
