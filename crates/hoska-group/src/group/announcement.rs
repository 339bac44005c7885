//! What the author of a control event tells the members that it does not know, in the group's inbox.

use hoska_wire::{Envelope, EventId};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::Group;
use crate::error::AuthorError;
use crate::identity::{DeviceId, DeviceSecrets, LocalDevice, UserLog};
use crate::notice::{Notice, ReceivedNotice, seal_notice_to};

/// Why an event concerns a device that cannot open or check it. The values are stored.
/// Only earlier releases sent the first three, for keys without an author proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnnouncementKind {
    /// A removal or leave is under the key.
    Exclusion = 0,
    /// A grant of the admin role is under the key.
    Promotion = 1,
    /// The key carries the announced log, which excludes a device.
    Revocation = 2,
    /// The create or grant has left its author before any lookup of its users.
    UncheckedGrant = 3,
}

/// The body of a [`Notice::Announcement`]. Former members can read it, so it names no removed user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The key event, or the create or grant.
    pub id: EventId,
    /// What it is.
    pub kind: AnnouncementKind,
    /// The log with the revocation, and for other kinds the entries that link the sender.
    pub log: UserLog,
}

impl Announcement {
    /// Returns an announcement with the entries that link `local`.
    pub fn new(local: LocalDevice, id: EventId, kind: AnnouncementKind) -> Self {
        let log = local.log.to_link_past(local.secrets.id()).unwrap_or_else(|| local.log.clone());
        Self { id, kind, log }
    }
}

impl Group {
    /// Seals `announcement` to the group's inbox.
    pub fn seal_announcement(
        &self,
        sender: &DeviceSecrets,
        announcement: Announcement,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        let key = self.derive_inbox().ok_or(AuthorError::InvalidRecipient)?.agreement_key;
        seal_notice_to(sender, self.id, key, &Notice::Announcement(announcement), rng)
    }

    /// Returns the sender and the announcement in `envelope`. Its log is not verified.
    pub fn open_announcement(&self, envelope: &Envelope) -> Option<(DeviceId, Announcement)> {
        match self.open_inbox_notice(envelope)? {
            ReceivedNotice { sender, notice: Notice::Announcement(announcement) } => {
                Some((sender.derive_id(), announcement))
            }
            _ => None,
        }
    }

    /// Returns true if `device` has authored the applied control event `id`.
    pub fn is_authored_by(&self, id: EventId, device: DeviceId) -> bool {
        self.dag.find_index(id).is_some_and(|index| self.dag[index].author.device == device)
    }
}
