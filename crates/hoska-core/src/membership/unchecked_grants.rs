//! The grants that this device made without a complete lookup of their users' revocations.
//!
//! Until a first lookup has ended, the user's invitations stay out of the upload queue, and relays
//! do not make the group ready to seal. An export or a LAN peer needs no relay, and waits for none.

use hoska_group::{Author, RevocationInbox, UserId};
use hoska_wire::{Topic, codec};

use super::lookup_states::LookupState;
use crate::Engine;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_store::decode;
use hoska_sync::store::{LookupOutcome, LookupOutcomes};

impl Engine {
    /// Stops waiting for the revocation lookups of users who were added to the group or are queued for
    /// that. A lost device of theirs may then read new messages, until a lookup finds its revocation.
    ///
    /// Anyone with a user's contact can fill that user's inbox, and so delay its lookups.
    pub fn override_lookups(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            transaction.repeat_grant_lookups(group_id)?;
            for &user in user_ids {
                transaction.finish_grant_lookup(group_id, user)?;
                let update =
                    "UPDATE unchecked_grants SET is_blocking = ? WHERE user = ? AND topic = ?";
                if transaction.gate.execute(update, (LookupState::Waived, user.0, group_id.0))? == 0
                {
                    return Err(Error::from_unknown_id("running lookup of user", user));
                }
                transaction.finish_grant(group_id, user)?;
            }
            transaction.load_blocked_groups()
        })
    }
}

impl Transaction<'_> {
    /// Lists the users that need a lookup.
    pub fn list_unchecked_users(&self) -> Result<Vec<RevocationInbox>, Error> {
        let query = "SELECT inbox FROM (SELECT user, inbox FROM unchecked_grants
                     UNION ALL SELECT user, inbox FROM repeated_lookups) GROUP BY user";
        let inboxes: Vec<Vec<u8>> = self.gate.query_all(query, [], |row| row.get(0))?;
        let mut inboxes: Vec<RevocationInbox> =
            inboxes.iter().map(|inbox| decode(inbox)).collect::<Result<_, _>>()?;
        if let Some(own) = self.find_unchecked_inbox()?
            && inboxes.iter().all(|inbox| inbox.user_id() != own.user_id())
        {
            inboxes.push(own);
        }
        Ok(inboxes)
    }

    /// See [`hoska_sync::store::SyncStore::update_repeated_lookups`].
    pub fn update_repeated_lookups(
        &mut self,
        added: &[RevocationInbox],
        finished: &[UserId],
    ) -> Result<(), Error> {
        for inbox in added {
            let insert = "INSERT OR IGNORE INTO repeated_lookups VALUES (?, ?)";
            self.gate.execute(insert, (inbox.user_id().0, codec::encode(inbox)))?;
        }
        for user in finished {
            self.gate.execute("DELETE FROM repeated_lookups WHERE user = ?", [user.0])?;
        }
        Ok(())
    }

    /// Schedules the rotations that the lookups have made necessary, and releases invitations.
    pub fn finish_lookups(&mut self, outcomes: &LookupOutcomes) -> Result<(), Error> {
        for (&user, outcome) in outcomes {
            // A device that is not linked yet also makes the lookups of its calls.
            if self.get_author().is_some_and(|own| own.user == user) {
                self.finish_own_lookup(*outcome)?;
            }
            let query = "SELECT topic FROM unchecked_grants WHERE user = ?";
            for topic in self.gate.query_all(query, [user.0], |row| row.get(0).map(Topic))? {
                self.finish_grant(topic, user)?;
                self.finish_grant_lookup(topic, user)?;
            }
            match LookupState::from_outcome(Some(*outcome)) {
                None => self.gate.execute("DELETE FROM unchecked_grants WHERE user = ?", [user.0])?,
                Some(state) => self.gate.execute(
                    "UPDATE unchecked_grants SET is_blocking = ? WHERE user = ? AND is_blocking = ?",
                    (state, user.0, LookupState::Awaited),
                )?,
            };
        }
        for topic in self.groups.list_topics(|row| row.is_pending)? {
            self.delegate_log_delivery(topic)?;
        }
        self.load_blocked_groups()
    }

    /// Makes the other work of a group wait for its members' lookups too, because it uploads their
    /// admissions. The lookup for a queued grant delays only that grant and what is queued behind it.
    pub fn load_blocked_groups(&mut self) -> Result<(), Error> {
        let query = "SELECT topic, user FROM unchecked_grants WHERE is_blocking = ?";
        let rows = self.gate.query_all(query, [LookupState::Awaited], |row| row.try_into())?;
        self.memory.groups_awaiting_lookups.clear();
        rows.into_iter()
            .try_for_each(|(topic, user)| self.block_if_member(Topic(topic), UserId(user)))
    }

    /// Records a grant, unless `outcome` shows that a complete lookup has preceded it.
    pub fn track_grant(
        &mut self,
        topic: Topic,
        inbox: &RevocationInbox,
        outcome: Option<LookupOutcome>,
    ) -> Result<(), Error> {
        let Some(state) = LookupState::from_outcome(outcome) else { return Ok(()) };
        let row = (inbox.user_id().0, topic.0, codec::encode(inbox), state);
        self.gate.execute("REPLACE INTO unchecked_grants VALUES (?, ?, ?, ?)", row)?;
        self.memory.changes.has_unchecked_grants = true;
        if state == LookupState::Awaited {
            self.block_if_member(topic, inbox.user_id())?;
        }
        Ok(())
    }

    /// Lists the group's lookups that are not complete, or not recent enough for an unsaved grant.
    pub(crate) fn list_incomplete_lookups(
        &self,
        topic: Topic,
    ) -> Result<Vec<(UserId, LookupState)>, Error> {
        let query = "SELECT user, is_blocking FROM unchecked_grants WHERE topic = ?";
        let mut states =
            self.gate.query_all(query, [topic.0], |row| Ok((UserId(row.get(0)?), row.get(1)?)))?;
        let outdated_users = self.list_outdated_lookups(topic)?.into_iter();
        states.extend(outdated_users.map(|user| (user, LookupState::Awaited)));
        Ok(states)
    }

    fn block_if_member(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let is_member = match self.groups.find_group(topic) {
            // The store must open, so that it can fetch that event again.
            Err(Error::DamagedEvent(_)) => true,
            group => {
                group?.is_some_and(|group| group.get_current_view().find_member(user).is_some())
            }
        };
        if is_member {
            self.memory.groups_awaiting_lookups.insert(topic);
        }
        Ok(())
    }

    /// Requests a lookup for which the group's outbox does not wait, unless it does already.
    pub(crate) fn request_lookup(
        &mut self,
        topic: Topic,
        inbox: &RevocationInbox,
    ) -> Result<(), Error> {
        let row = (inbox.user_id().0, topic.0, codec::encode(inbox));
        self.gate.execute("INSERT OR IGNORE INTO unchecked_grants VALUES (?, ?, ?, 0)", row)?;
        self.memory.changes.has_unchecked_grants = true;
        Ok(())
    }

    /// A revoked device gets no invitation, so it does not learn the ID of a group that is new to it.
    fn finish_grant(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let group = self.groups.get_joined_group(topic)?;
        self.release_sibling_entry(&group, user)?;
        let mut log = group.get_user_log(user);
        if let (Some(log), Some(known)) =
            (&mut log, self.user_logs.find_known_log(self.memory.contact.as_deref(), user)?)
            && log.lacks_entries_of(&known)
        {
            *log = log.to_union(&known);
            self.groups.require_rotation(topic)?;
            self.memory.groups_with_work.insert(topic);
        }
        let invitations = self.deferred_events.take_withheld_invitations(topic, user)?;
        for (id, device) in invitations {
            if let Some(log) = log.as_ref().filter(|log| log.is_live(device))
                && !self.user_logs.is_revoked(log, device)?
                && !group.is_invited_by_key(Author { user, device })
                && let Some(invitation) = self.records.find_envelope(id)?
            {
                self.submit_invitation(topic, &invitation, true)?;
            } else {
                self.deferred_events.delete_queued_event(id)?;
            }
        }
        Ok(())
    }
}
