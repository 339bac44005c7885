//! The notices on a group's own topic: the log of a device that the group lacks, and the confirmation
//! that a grant's invitations are saved.

use hoska_wire::{Envelope, EventId, Topic};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::Group;
use crate::crypto::agreement::AgreementPair;
use crate::crypto::derive_hash;
use crate::error::AuthorError;
use crate::identity::{AgreementKey, DeviceSecrets, UserLog};
use crate::membership::{KeyView, RosterEntry};
use crate::notice::{Notice, ReceivedNotice, decrypt_notice, seal_notice_to};

/// What a device needs to send a log to all present and future members. It opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInbox {
    /// The group ID.
    pub topic: Topic,
    /// The public key. Whoever can open the create event has the private one.
    pub agreement_key: AgreementKey,
}

impl GroupInbox {
    /// Seals `log` for the members.
    pub fn seal_log(
        self,
        sender: &DeviceSecrets,
        log: &UserLog,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        seal_notice_to(sender, self.topic, self.agreement_key, &Notice::UserLog(log.clone()), rng)
    }

    /// Tells the members that the invitations of the creates and grants `ids` are saved.
    pub fn seal_confirmation(
        self,
        sender: &DeviceSecrets,
        ids: &[EventId],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        let notice = Notice::Confirmation(ids.to_vec());
        seal_notice_to(sender, self.topic, self.agreement_key, &notice, rng)
    }
}

impl Group {
    /// Returns the group's inbox.
    pub fn derive_inbox(&self) -> Option<GroupInbox> {
        let agreement_key = AgreementKey(self.derive_inbox_pair()?.public_key);
        Some(GroupInbox { topic: self.id, agreement_key })
    }

    /// Returns the verified log in `envelope`, or `None` for any other content.
    pub fn open_inbox_log(&self, envelope: &Envelope) -> Option<UserLog> {
        match self.open_inbox_notice(envelope)?.notice {
            Notice::UserLog(log) if log.verify().is_ok() && !log.is_unsupported() => Some(log),
            _ => None,
        }
    }

    /// Returns true if `envelope` is an unaltered notice in the group's inbox.
    pub fn is_inbox_notice(&self, envelope: &Envelope) -> bool {
        self.open_inbox_notice(envelope).is_some()
    }

    /// Lists the applied grants that `envelope` confirms. Only their author or a live device can.
    pub fn list_confirmed_grants(&self, envelope: &Envelope) -> Vec<EventId> {
        let Some(ReceivedNotice { sender, notice: Notice::Confirmation(mut ids) }) =
            self.open_inbox_notice(envelope)
        else {
            return Vec::new();
        };
        let is_live = self.get_current_view().iter_roster().any(|entry| entry.keys == sender);
        ids.retain(|&id| {
            let index = self.dag.find_index(id);
            index.is_some_and(|it| is_live || self.dag[it].author.device == sender.derive_id())
        });
        ids
    }

    /// Lists the live devices of the members whom the create or grant `id` names, except its author.
    pub fn list_invitees(&self, id: EventId) -> Vec<RosterEntry> {
        let author = self.dag.find_index(id).map(|index| *self.dag[index].author);
        let is_invitee = |entry: &RosterEntry| {
            Some(entry.author) != author && self.change_log.is_granted_by(entry.author.user, id)
        };
        self.get_current_view().iter_roster().filter(is_invitee).collect()
    }

    /// Returns the first applied key that follows the event `id`.
    pub fn find_first_key_after(&self, id: EventId) -> Option<KeyView> {
        let mut nodes = self.dag.iter_nodes().skip(self.dag.find_index(id)?);
        self.get_key_view(nodes.find(|node| node.is_key() && self.follows(node.id, id))?.id)
    }

    pub(super) fn open_inbox_notice(&self, envelope: &Envelope) -> Option<ReceivedNotice> {
        decrypt_notice(envelope, self.id, &self.derive_inbox_pair()?).ok()
    }

    fn derive_inbox_pair(&self) -> Option<AgreementPair> {
        let control_key = self.dag.get_create_key()?;
        let seed = derive_hash("hoska v1 group inbox key", &[control_key.as_bytes()]);
        Some(AgreementPair::from_seed(&seed))
    }
}
