//! The invitations that key events carry. See `journal/invitations-in-key-events.md`.
//!
//! Relays store a message only with the keys in its past, and a key only with its invitations. So
//! whoever can read a message under a key that has invited its whole roster can also find it.

use std::sync::Arc;

use hoska_wire::envelope::{Invitation, hash_invitations};
use hoska_wire::{Envelope, EventId};

use super::Group;
use super::dag::NodeIndex;
use crate::control::{ControlEvent, Operation};
use crate::crypto::ControlKey;
use crate::crypto::invitation::{InvitingKey, seal_invitation};
use crate::error::Rejection;
use crate::identity::{Author, UserLog};
use crate::membership::{Evaluation, InviteeHint, View, to_invitee_hint};

/// The applied keys that have invited some device.
#[derive(Clone, Debug, Default)]
pub(super) struct InvitationLog {
    lists: Vec<InviteeList>,
    /// The keys in the format of release 0.2.0, whose authors sent separate invitations.
    legacy_keys: Vec<NodeIndex>,
}

#[derive(Clone, Debug)]
struct InviteeList {
    key: NodeIndex,
    control_commitment: [u8; 32],
    hints: Arc<[InviteeHint]>,
}

impl Group {
    /// Records `event`, which has just been added to the DAG.
    pub(super) fn record_invitations(&mut self, event: &ControlEvent) {
        let Some((seal, key)) = event.envelope.key_seal().zip(self.dag.find_key(event.id())) else {
            return;
        };
        if seal.invitations_hash.is_none() {
            self.invitations.legacy_keys.push(key);
        } else if !event.invitees.is_empty() {
            let (control_commitment, hints) = (seal.control_commitment, event.invitees[..].into());
            self.invitations.lists.push(InviteeList { key, control_commitment, hints });
        }
    }

    /// Returns true if the key that an invitation names with `control_commitment` is applied.
    pub fn has_inviting_key(&self, control_commitment: &[u8; 32]) -> bool {
        self.invitations.lists.iter().any(|list| list.control_commitment == *control_commitment)
    }

    /// Returns true if an applied key that follows every grant of its user has an invitation for `author`.
    pub fn is_invited_by_key(&self, author: Author) -> bool {
        let (hint, changes) = (to_invitee_hint(author), self.collect_changes());
        self.invitations.lists.iter().any(|list| {
            list.hints.binary_search(&hint).is_ok()
                && self.change_log.has_same_grants(
                    author.user,
                    &self.dag[list.key].changes,
                    &changes,
                )
        })
    }

    /// Returns true if a new key would have to invite some device.
    pub fn has_uninvited_devices(&self) -> bool {
        !self.list_uninvited(&self.get_frontier().heads, self.get_current_view()).is_empty()
    }

    /// Like [`Self::has_uninvited_devices`], for the users whom the creates or grants `ids` name.
    pub fn has_uninvited_devices_of(&self, ids: &[EventId]) -> bool {
        let authors = self.list_uninvited(&self.get_frontier().heads, self.get_current_view());
        authors
            .iter()
            .any(|author| ids.iter().any(|&id| self.change_log.is_granted_by(author.user, id)))
    }

    /// Returns the applied key event `envelope` with its invitations, as relays and exports need it.
    /// This costs two X25519 operations per invitee.
    pub fn rebuild_invitations(&self, envelope: &Envelope) -> Option<Envelope> {
        let node = &self.dag[self.dag.find_key(envelope.id())?];
        let event = ControlEvent::open(envelope, node.control_key()?).ok()?;
        envelope.with_invitations(&self.verify_invitations(&event, &node.dependencies).ok()?).ok()
    }

    /// Returns the invitations of `event`, if they are the ones that its header commits to. No relay
    /// would accept any other key from a member, who has to recompute them.
    pub(super) fn verify_invitations(
        &self,
        event: &ControlEvent,
        dependencies: &[NodeIndex],
    ) -> Result<Vec<Invitation>, Rejection> {
        let seal = event.envelope.key_seal();
        let (Some((seal, expected_hash)), Operation::Rotate { logs, .. }) =
            (seal.zip(seal.and_then(|seal| seal.invitations_hash)), &event.body.operation)
        else {
            return Ok(Vec::new());
        };
        let key = (&event.control_key, seal.control_commitment);
        let invitations = self.compute_invitations(dependencies, logs, &event.invitees, key)?;
        let is_valid = hash_invitations(&invitations) == expected_hash;
        is_valid.then_some(invitations).ok_or(Rejection::InvalidInvitations)
    }

    /// Computes the list of a key with `dependencies`, `logs`, the invitees `hints`, and this control
    /// key and commitment.
    pub(super) fn compute_invitations(
        &self,
        dependencies: &[NodeIndex],
        logs: &[UserLog],
        hints: &[InviteeHint],
        (control_key, control_commitment): (&ControlKey, [u8; 32]),
    ) -> Result<Vec<Invitation>, Rejection> {
        if !hints.is_sorted_by(|left, right| left < right) {
            return Err(Rejection::InvalidInvitations);
        }
        let changes = self.dag.merge_changes(dependencies);
        let mut evaluation = Evaluation::new(&self.change_log, &changes, logs);
        let (content, mut invitations) =
            (InvitingKey { group: self.id, control_commitment }, vec![]);
        for &hint in hints {
            let devices = evaluation.list_invitee_keys(hint);
            if devices.is_empty() {
                return Err(Rejection::InvalidInvitations);
            }
            invitations
                .extend(devices.iter().filter_map(|it| seal_invitation(content, control_key, it)));
        }
        invitations.sort_unstable();
        invitations.dedup();
        Ok(invitations)
    }

    /// Lists the devices of `view` that no key in the pasts of `heads` has invited since the last
    /// grant of their user. A device that has applied a removal no longer syncs the group.
    pub(super) fn list_uninvited(&self, heads: &[NodeIndex], view: &View) -> Vec<Author> {
        let changes = self.dag.merge_changes(heads);
        let is_in_past = |key: NodeIndex| heads.iter().any(|&head| self.dag.precedes(key, head));
        let is_current = |key: NodeIndex, author: Author| {
            self.change_log.has_same_grants(author.user, &self.dag[key].changes, &changes)
        };
        let roster = view.iter_roster().map(|it| (to_invitee_hint(it.author), Some(it.author)));
        let mut roster = Vec::from_iter(roster);
        roster.sort_unstable();
        for list in self.invitations.lists.iter().filter(|list| is_in_past(list.key)) {
            for hint in list.hints.iter() {
                let first_index = roster.partition_point(|(other, _)| other < hint);
                for (_, author) in roster[first_index..].iter_mut().take_while(|it| it.0 == *hint) {
                    author.take_if(|author| is_current(list.key, *author));
                }
            }
        }
        let mut uninvited = Vec::from_iter(roster.into_iter().filter_map(|(_, author)| author));
        let legacy_keys = self.invitations.legacy_keys.iter().copied();
        let legacy_keys = legacy_keys.filter(|&key| !uninvited.is_empty() && is_in_past(key));
        for key in self.dag.select_maximal(legacy_keys) {
            let view = self.build_key_view(key).view;
            uninvited
                .retain(|&author| view.find_index(author).is_none() || !is_current(key, author));
        }
        uninvited
    }
}
