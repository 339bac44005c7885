//! The grants that this device made without a complete lookup of their users' revocations.
//!
//! Until a first lookup has ended, the user's invitations stay out of the upload queue, and relays
//! do not make the group ready to seal. An export or a LAN peer needs no relay, and waits for none.

use hoska_group::{Author, DeviceId, RevocationInbox, UserId};
use hoska_wire::{Envelope, EventId, Topic, codec};

use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_store::decode;
use hoska_sync::store::{LookupOutcome, LookupOutcomes};

impl Transaction<'_> {
    /// Lists the users that need a lookup.
    pub fn list_unchecked_users(&self) -> Result<Vec<RevocationInbox>, Error> {
        let query = "SELECT inbox FROM unchecked_grants GROUP BY user";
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

    /// Schedules the rotations that the lookups have made necessary, and releases invitations.
    pub fn finish_lookups(&mut self, outcomes: &LookupOutcomes) -> Result<(), Error> {
        for (&user, outcome) in outcomes {
            if user == self.get_user_id()? {
                self.finish_own_lookup(*outcome)?;
            }
            let query = "SELECT topic FROM unchecked_grants WHERE user = ?";
            for topic in self.gate.query_all(query, [user.0], |row| row.get(0).map(Topic))? {
                self.finish_grant(topic, user)?;
                self.finish_grant_lookup(topic, user)?;
            }
            let statement = match outcome {
                LookupOutcome::Complete => "DELETE FROM unchecked_grants WHERE user = ?",
                LookupOutcome::Partial => {
                    "UPDATE unchecked_grants SET is_blocking = 0 WHERE user = ? AND is_blocking"
                }
            };
            self.gate.execute(statement, [user.0])?;
        }
        let query = "SELECT topic FROM groups WHERE is_pending";
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            self.delegate_log_delivery(topic)?;
        }
        self.load_blocked_groups()
    }

    pub fn load_blocked_groups(&mut self) -> Result<(), Error> {
        let query = "SELECT topic FROM unchecked_grants WHERE is_blocking";
        let topics = self.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
        self.memory.groups_awaiting_lookups = topics.into_iter().collect();
        Ok(())
    }

    /// Records a grant, unless `outcome` shows that a complete lookup has preceded it.
    pub fn track_grant(
        &mut self,
        topic: Topic,
        inbox: &RevocationInbox,
        outcome: Option<LookupOutcome>,
    ) -> Result<(), Error> {
        if outcome != Some(LookupOutcome::Complete) {
            self.gate.execute(
                "REPLACE INTO unchecked_grants VALUES (?, ?, ?, ?)",
                (inbox.user_id().0, topic.0, codec::encode(inbox), outcome.is_none()),
            )?;
            self.memory.groups_awaiting_lookups.extend(outcome.is_none().then_some(topic));
            self.memory.changes.has_unchecked_grants = true;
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

    pub(crate) fn withhold_invitation(
        &mut self,
        topic: Topic,
        recipient: Author,
        invitation: &Envelope,
    ) -> Result<(), Error> {
        self.gate.execute(
            "INSERT INTO withheld_invitations VALUES (?, ?, ?, ?)",
            (recipient.user.0, topic.0, invitation.id().0, recipient.device.0),
        )?;
        Ok(())
    }

    /// A revoked device gets no invitation, so it does not learn the ID of a group that is new to it.
    fn finish_grant(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let group = self.get_joined_group(topic)?;
        self.release_sibling_entry(&group, user)?;
        let mut log = group.get_user_log(user);
        if let (Some(log), Some(known)) = (&mut log, self.find_known_log(user)?)
            && log.lacks_entries_of(&known)
        {
            *log = log.to_union(&known);
            self.require_rotation(topic)?;
            self.memory.groups_with_work.insert(topic);
        }
        let invitations = self.gate.query_all(
            "DELETE FROM withheld_invitations WHERE user = ? AND topic = ? RETURNING id, device",
            (user.0, topic.0),
            |row| Ok((EventId(row.get(0)?), DeviceId(row.get(1)?))),
        )?;
        for (id, device) in invitations {
            if let Some(log) = log.as_ref().filter(|log| log.is_live(device))
                && !self.is_revoked(log, device)?
                && let Some(invitation) = self.find_envelope(id)?
            {
                self.upload_invitation_if_ready(topic, &invitation)?;
            } else {
                self.gate.execute("DELETE FROM queued_invitations WHERE id = ?", [id.0])?;
            }
        }
        Ok(())
    }
}
