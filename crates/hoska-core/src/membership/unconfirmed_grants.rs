//! Invites the users of a grant whose author may be lost. See `journal/bugs/joiner-is-never-invited.md`.
//!
//! A device whose invitations are saved confirms that in the group's inbox. Without a confirmation,
//! the members take turns to look up the users and send the invitations and inbox entries themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::{AuthorError, Group, Notice, RevocationInbox, SyncProgress, seal_notice};
use hoska_wire::{Envelope, EventId, Topic};

use crate::transaction::Transaction;
use hoska_base::Error;

/// The connected time for which a member leaves a grant to its author.
const CONFIRMATION_TIMEOUT_MS: u64 = 10_000;
/// Each device before this one in the roster gets this long per invitation, which a 2G link needs.
const TURN_MS_PER_INVITATION: u64 = 200;
const MIN_TURN_MS: u64 = 1000;
const MAX_GRANTS_PER_CONFIRMATION: usize = 1024;

/// The values of `unconfirmed_grants.stage`.
const AWAITS_AUTHOR: u8 = 0;
const AWAITS_TURN: u8 = 1;
const AWAITS_RECEIPTS: u8 = 2;

impl Transaction<'_> {
    /// Starts to wait for a confirmation of the applied create or grant `id`.
    pub fn track_unconfirmed_grant(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let row = (topic.0, id.0, AWAITS_AUTHOR, CONFIRMATION_TIMEOUT_MS);
        self.gate.execute("INSERT OR IGNORE INTO unconfirmed_grants VALUES (?, ?, ?, ?)", row)?;
        self.memory.may_have_unconfirmed_grants = true;
        Ok(())
    }

    /// Records that this device sends the invitations of the event `id`, if that is a grant.
    pub(crate) fn adopt_grant(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let update =
            "UPDATE unconfirmed_grants SET stage = ?, delay_ms = NULL WHERE topic = ? AND id = ?";
        Ok(self.gate.execute(update, (AWAITS_RECEIPTS, topic.0, id.0)).map(drop)?)
    }

    /// Returns true if another device's grant has an uninvited device, whose user nobody is known to
    /// have looked up.
    pub(crate) fn has_unchecked_invitees(&mut self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT id FROM unconfirmed_grants WHERE topic = ? AND stage != ?";
        let ids = self
            .gate
            .query_all(query, (topic.0, AWAITS_RECEIPTS), |row| row.get(0).map(EventId))?;
        Ok(!ids.is_empty() && self.groups.get_joined_group(topic)?.has_uninvited_devices_of(&ids))
    }

    /// Ends the wait for the grants that the notice `envelope` of `group` confirms.
    pub fn read_confirmation(&mut self, group: &Group, envelope: &Envelope) -> Result<(), Error> {
        let mut ids = group.list_confirmed_grants(envelope).into_iter();
        ids.try_for_each(|id| self.delete_unconfirmed_grant(group.id(), id))
    }

    /// Confirms the grants whose invitations are saved, and returns the time until the next timeout.
    pub fn confirm_saved_invitations(&mut self) -> Result<Option<Duration>, Error> {
        if !self.memory.may_have_unconfirmed_grants {
            return Ok(None);
        }
        let query = "SELECT DISTINCT topic FROM unconfirmed_grants WHERE stage = ?";
        for topic in self.gate.query_all(query, [AWAITS_RECEIPTS], |row| row.get(0).map(Topic))? {
            if !self.uploads.has_required_uploads(topic)? {
                self.send_confirmation(topic)?;
            }
        }
        let query = "SELECT count(*) > 0, min(delay_ms) FROM unconfirmed_grants";
        let (has_rows, delay_ms): (bool, Option<u64>) =
            self.gate.query_optional(query, [], |row| row.try_into())?.unwrap_or_default();
        self.memory.may_have_unconfirmed_grants = has_rows;
        Ok(delay_ms.map(Duration::from_millis))
    }

    /// Counts `elapsed` connected time, and makes work of the groups in which it is this device's turn.
    pub fn poll_unconfirmed_grants(&mut self, elapsed: Duration) -> Result<(), Error> {
        let elapsed_ms = i64::try_from(elapsed.as_millis()).unwrap_or(i64::MAX);
        let update =
            "UPDATE unconfirmed_grants SET delay_ms = max(delay_ms - ?, 0) WHERE delay_ms > 0";
        self.gate.execute(update, [elapsed_ms])?;
        let query = "SELECT DISTINCT topic FROM unconfirmed_grants WHERE delay_ms = 0";
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            if !self.groups.is_live_in(topic)? {
                let delete = "DELETE FROM unconfirmed_grants WHERE topic = ? AND stage != ?";
                self.gate.execute(delete, (topic.0, AWAITS_RECEIPTS))?;
                continue;
            }
            self.schedule_turns(topic)?;
            let update =
                "UPDATE unconfirmed_grants SET delay_ms = NULL WHERE topic = ? AND delay_ms = 0";
            if self.gate.execute(update, [topic.0])? > 0 {
                self.memory.groups_with_work.insert(topic);
            }
        }
        Ok(())
    }

    /// Makes the group's outbox wait for lookups of the users of the grant `id`, unless it is
    /// confirmed or this device's own.
    pub fn check_unconfirmed_grant(&mut self, group: &Group, id: EventId) -> Result<(), Error> {
        let query = "SELECT 1 FROM unconfirmed_grants WHERE topic = ? AND id = ? AND stage != ?";
        if !self.gate.has_row(query, (group.id().0, id.0, AWAITS_RECEIPTS))? {
            return Ok(());
        }
        let users = BTreeSet::from_iter(group.list_invitees(id).iter().map(|it| it.author.user));
        let mut members =
            group.get_current_view().members.iter().filter(|it| users.contains(&it.user));
        members
            .try_for_each(|it| self.track_grant(group.id(), &RevocationInbox::new(&it.log), None))
    }

    /// Announces this device's grants whose invitations wait for a lookup. An export or a LAN peer
    /// takes them to members without it.
    pub(crate) fn announce_unchecked_grants(&mut self, topic: Topic) -> Result<(), Error> {
        if self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly {
            return Ok(());
        }
        for id in self.list_unconfirmed_grants(topic, AWAITS_RECEIPTS, None)? {
            let users = self.deferred_events.list_withheld_users(topic)?;
            let group = self.groups.get_joined_group(topic)?;
            if group.is_authored_by(id, self.memory.secrets.id())
                && group.list_invitees(id).iter().any(|entry| users.contains(&entry.author.user))
            {
                self.announce_unchecked_grant(&group, id)?;
            }
        }
        Ok(())
    }

    /// Lists the groups for which [`Self::invite_unconfirmed_users`] or
    /// [`Self::announce_unchecked_grants`] has work.
    pub(crate) fn list_groups_with_due_invitations(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT topic, max(stage = ?) FROM unconfirmed_grants WHERE delay_ms IS NULL GROUP BY topic";
        let mut topics = Vec::new();
        for (topic, awaits_turn) in self
            .gate
            .query_all(query, [AWAITS_TURN], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?
        {
            if awaits_turn || self.deferred_events.has_withheld_invitations(topic)? {
                topics.push(topic);
            }
        }
        self.groups.filter_live_groups(topics)
    }

    /// Takes this device's turn, unless the group is not synced and a confirmation may be saved.
    pub(crate) fn invite_unconfirmed_users(&mut self, topic: Topic) -> Result<(), Error> {
        for id in self.list_unconfirmed_grants(topic, AWAITS_TURN, None)? {
            if !self.memory.is_synced(topic) || !self.groups.is_live_in(topic)? {
                break;
            }
            // The author can be lost between the uploads of its grant and of the key after it.
            if self.groups.get_joined_group(topic)?.find_first_key_after(id).is_none() {
                match self.check_not_blocked(topic).and_then(|()| self.rotate_key(topic, None)) {
                    Err(error) if error.is_refused_by_rules() => continue,
                    result => result?,
                }
            }
            self.repeat_invitations(topic, id)?;
        }
        Ok(())
    }

    /// Everything but the recovery entries waits for a lookup, so a revoked device learns no group.
    fn repeat_invitations(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let group = self.groups.get_joined_group(topic)?;
        let Some(key) = group.find_first_key_after(id) else {
            return self.delete_unconfirmed_grant(topic, id);
        };
        let (notice, mut users) =
            (Notice::Invitation { group: topic, key_id: key.id }, BTreeSet::new());
        for entry in group.list_invitees(id) {
            let memory = &mut *self.memory;
            if entry.author.device == memory.secrets.id() {
                continue;
            }
            let rng = &mut memory.environment.rng;
            let invitation = match seal_notice(&memory.secrets, &entry.keys, &notice, rng) {
                Err(AuthorError::InvalidRecipient) => continue,
                result => result?,
            };
            self.deferred_events.withhold_invitation(topic, entry.author, invitation.id())?;
            self.store_own_notice(&invitation)?;
            users.insert(entry.author.user);
        }
        for member in group.get_current_view().members.iter().filter(|it| users.contains(&it.user))
        {
            self.record_in_recovery_inbox(&group, &member.log)?;
            self.withhold_sibling_entry(topic, &group.build_contact("", &member.log).log)?;
            self.request_lookup(topic, &RevocationInbox::new(&member.log))?;
        }
        self.adopt_grant(topic, id)
    }

    /// Gives each grant whose author has timed out the delay of this device's turn.
    fn schedule_turns(&mut self, topic: Topic) -> Result<(), Error> {
        let (group, own) =
            (self.groups.get_joined_group(topic)?, self.get_signer()?.as_local().to_author());
        self.read_stored_confirmations(&group)?;
        for id in self.list_unconfirmed_grants(topic, AWAITS_AUTHOR, Some(0))? {
            // A device that has joined later takes no turn: earlier releases have confirmed no grant.
            let key = group.find_first_key_after(id);
            let view = key.as_ref().map_or(group.get_current_view(), |key| &key.view);
            let count = group.list_invitees(id).iter().filter(|it| it.author != own).count() as u64;
            let Some(index) = view.find_index(own).filter(|_| count > 0) else {
                self.delete_unconfirmed_grant(topic, id)?;
                continue;
            };
            let delay_ms = (index as u64 + 1) * MIN_TURN_MS.max(count * TURN_MS_PER_INVITATION);
            let update =
                "UPDATE unconfirmed_grants SET stage = ?, delay_ms = ? WHERE topic = ? AND id = ?";
            self.gate.execute(update, (AWAITS_TURN, delay_ms, topic.0, id.0))?;
        }
        Ok(())
    }

    /// A confirmation can arrive before its grant.
    fn read_stored_confirmations(&mut self, group: &Group) -> Result<(), Error> {
        self.list_notices(group.id())?.iter().try_for_each(|it| self.read_confirmation(group, it))
    }

    fn send_confirmation(&mut self, topic: Topic) -> Result<(), Error> {
        let mut ids = self.list_unconfirmed_grants(topic, AWAITS_RECEIPTS, None)?;
        ids.iter().try_for_each(|&id| self.delete_unconfirmed_grant(topic, id))?;
        let Some(group) = self.groups.find_group(topic)? else { return Ok(()) };
        let Some(inbox) = group.derive_inbox() else { return Ok(()) };
        ids.retain(|&id| !group.list_invitees(id).is_empty());
        for ids in ids.chunks(MAX_GRANTS_PER_CONFIRMATION) {
            let memory = &mut *self.memory;
            let notice =
                inbox.seal_confirmation(&memory.secrets, ids, &mut memory.environment.rng)?;
            self.submit_notice(&notice)?;
        }
        Ok(())
    }

    fn list_unconfirmed_grants(
        &self,
        topic: Topic,
        stage: u8,
        delay_ms: Option<u64>,
    ) -> Result<Vec<EventId>, Error> {
        let query =
            "SELECT id FROM unconfirmed_grants WHERE topic = ? AND stage = ? AND delay_ms IS ?";
        let parameters = (topic.0, stage, delay_ms);
        Ok(self.gate.query_all(query, parameters, |row| row.get(0).map(EventId))?)
    }

    fn delete_unconfirmed_grant(&self, topic: Topic, id: EventId) -> Result<(), Error> {
        let delete = "DELETE FROM unconfirmed_grants WHERE topic = ? AND id = ?";
        Ok(self.gate.execute(delete, (topic.0, id.0)).map(drop)?)
    }
}
