//! The bodies of create, key and membership events.

use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};
use hoska_wire::{Class, Envelope, EventId, Seal, Topic, codec};
use serde::{Deserialize, Serialize};

use crate::amendment::Amendment;
use crate::crypto::ControlKey;
use crate::crypto::cipher::{self, Plaintext};
use crate::error::Rejection;
use crate::extension::Extension;
use crate::identity::{Author, Contact, DeviceKeys, LastSeen, UserId, UserLog};
use crate::membership::InviteeHint;

/// The most users in one event, and the most members that an admin's own grant may lead to.
pub const MAX_MEMBERS: usize = 1000;
/// The longest group or user name, in bytes.
pub const MAX_NAME_LENGTH: usize = 256;

/// The purpose of the recovery key's signature over the ID of the key that a leave is under.
pub(crate) const CREATOR_LEAVE_CONTEXT: &str = "hoska v1 creator leave";

/// What a grant allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Reads, sends, rotates and leaves.
    Member,
    /// Also grants, and removes members and junior admins.
    Admin,
}

/// The properties that a group's create event fixes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    /// The display name.
    pub name: String,
    /// True for a conversation of two fixed users.
    pub is_direct: bool,
    /// The group that this one replaces. It is only the creator's claim.
    pub predecessor: Option<Topic>,
}

/// The removal of one user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The target.
    pub user: UserId,
    /// The last messages of each of the target's devices, revoked ones included.
    pub last_seen: Vec<LastSeen>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ControlBody {
    pub(crate) author: Author,
    pub(crate) operation: Operation,
}

/// `authority` is the event that holds the author's grant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// The first contact is the creator.
    Create {
        info: GroupInfo,
        contacts: Vec<Contact>,
    },
    /// `held_keys` is sorted by ID. `logs` count in the key's view. `former_logs` count in no view:
    /// they only tell every holder of the key which devices of former members are revoked.
    Rotate {
        held_keys: Vec<(EventId, ControlKey)>,
        logs: Vec<UserLog>,
        former_logs: Vec<UserLog>,
    },
    Grant {
        authority: EventId,
        grants: Vec<(Contact, Role)>,
    },
    Remove {
        authority: EventId,
        removals: Vec<Removal>,
    },
    Leave {
        authority: EventId,
        last_seen: Vec<LastSeen>,
        recovery_signature: Option<Signature>,
    },
    /// Each item is an [`Amendment`], of this release or a later one.
    Amend {
        authority: EventId,
        items: Vec<Extension>,
    },
}

/// The number of variants of [`Operation`].
const OPERATION_COUNT: u32 = 6;

impl Operation {
    /// Returns the event that holds the author's grant. Create and key events have none.
    pub(crate) fn find_authority(&self) -> Option<EventId> {
        match *self {
            Self::Create { .. } | Self::Rotate { .. } => None,
            Self::Grant { authority, .. }
            | Self::Remove { authority, .. }
            | Self::Leave { authority, .. }
            | Self::Amend { authority, .. } => Some(authority),
        }
    }

    /// Returns true if the operation has a removal or a leave.
    pub(crate) fn ends_membership(&self) -> bool {
        match self {
            Self::Create { .. } | Self::Rotate { .. } | Self::Grant { .. } => false,
            Self::Remove { .. } | Self::Leave { .. } => true,
            Self::Amend { items, .. } => items.iter().any(|item| {
                matches!(item.decode(), Some(Amendment::Remove { .. } | Amendment::Leave { .. }))
            }),
        }
    }

    fn is_unsupported(&self) -> bool {
        match self {
            Self::Create { contacts, .. } => {
                contacts.iter().any(|contact| contact.log.is_unsupported())
            }
            Self::Rotate { logs, former_logs, .. } => {
                logs.iter().chain(former_logs).any(UserLog::is_unsupported)
            }
            Self::Grant { grants, .. } => {
                grants.iter().any(|(contact, _)| contact.log.is_unsupported())
            }
            Self::Remove { .. } | Self::Leave { .. } => false,
            Self::Amend { items, .. } => {
                items.iter().any(|item| item.is_critical && item.decode::<Amendment>().is_none())
            }
        }
    }
}

/// A decrypted control event that has not been validated.
pub struct ControlEvent {
    pub(crate) envelope: Envelope,
    pub(crate) control_key: ControlKey,
    pub(crate) body: ControlBody,
    /// The devices that a key event with an author proof invites.
    pub(crate) invitees: Vec<InviteeHint>,
    plaintext: Plaintext,
}

impl ControlEvent {
    /// Decrypts and decodes `envelope`, which needs none of its dependencies.
    ///
    /// `control_key` is the event's own for a create or key event, and that of the header's key for
    /// a membership event. Check it with [`ControlKey::matches`] first: only then is an error the
    /// event's fault. [`Rejection::Unsupported`] never is.
    pub fn open(envelope: &Envelope, control_key: &ControlKey) -> Result<Self, Rejection> {
        let header = envelope.header();
        if header.class != Class::Control {
            return Err(Rejection::HeaderMismatch("class"));
        }
        if header.key_id().is_none() && !control_key.matches(header) {
            return Err(Rejection::Undecryptable);
        }
        let plaintext = cipher::open(envelope, control_key.as_bytes())?;
        let decoded = match header.has_proof() && header.key_id().is_none() {
            true => codec::decode(&plaintext.body),
            false => codec::decode(&plaintext.body).map(|body| (body, Vec::new())),
        };
        let (body, invitees): (ControlBody, _) =
            decoded.map_err(|_| classify_undecodable(&plaintext.body))?;
        if body.operation.is_unsupported() {
            return Err(Rejection::Unsupported);
        }
        match (&header.seal, &body.operation) {
            (Seal::Root { .. }, Operation::Create { .. })
            | (Seal::Key(_), Operation::Rotate { .. })
            | (
                Seal::Member { .. } | Seal::Membership { .. },
                Operation::Grant { .. }
                | Operation::Remove { .. }
                | Operation::Leave { .. }
                | Operation::Amend { .. },
            ) => {}
            _ => return Err(Rejection::HeaderMismatch("seal")),
        }
        Ok(Self {
            envelope: envelope.clone(),
            control_key: control_key.clone(),
            body,
            invitees,
            plaintext,
        })
    }

    /// Returns true if it is a key event that invites some device.
    pub fn has_invitees(&self) -> bool {
        !self.invitees.is_empty()
    }

    /// Returns the event ID.
    pub fn id(&self) -> EventId {
        self.envelope.id()
    }

    /// Returns the author that the event claims.
    pub fn author(&self) -> Author {
        self.body.author
    }

    /// Returns the control keys that a key event holds for the create or key events before it.
    ///
    /// Anyone can forge an unvalidated event. So a held key is only a candidate until it
    /// [matches](ControlKey::matches) its event's header, and must not displace another candidate.
    pub fn held_keys(&self) -> &[(EventId, ControlKey)] {
        match &self.body.operation {
            Operation::Rotate { held_keys, .. } => held_keys,
            _ => &[],
        }
    }

    /// Returns true for a grant, removal, leave or amendment.
    pub fn is_membership_event(&self) -> bool {
        self.body.operation.find_authority().is_some()
    }

    /// Returns true if the event adds or promotes users.
    pub fn is_grant(&self) -> bool {
        matches!(self.body.operation, Operation::Grant { .. })
    }

    /// Lists the items of an amendment that this release understands.
    pub(crate) fn list_amendments(&self) -> Vec<Amendment> {
        match &self.body.operation {
            Operation::Amend { items, .. } => items.iter().filter_map(Extension::decode).collect(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn verify_signature(&self, signer: &PublicKey) -> Result<(), InvalidSignature> {
        self.plaintext.verify(&self.envelope, signer)
    }
}

/// Returns the author of a control event that [`ControlEvent::open`] finds unsupported, if
/// `find_keys` knows that author and the signature is its own.
pub fn authenticate_unsupported(
    envelope: &Envelope,
    control_key: &ControlKey,
    find_keys: impl FnOnce(Author) -> Option<DeviceKeys>,
) -> Option<Author> {
    let mut plaintext = cipher::open(envelope, control_key.as_bytes()).ok()?;
    let author = postcard::take_from_bytes(&plaintext.body).ok().map(|(author, _)| author);
    let author = author.filter(|&author| {
        find_keys(author).is_some_and(|keys| plaintext.verify(envelope, &keys.signing_key).is_ok())
    });
    plaintext.erase();
    author
}

fn classify_undecodable(body: &[u8]) -> Rejection {
    match postcard::take_from_bytes::<(Author, u32)>(body) {
        Ok(((_, OPERATION_COUNT..), _)) => Rejection::Unsupported,
        _ => Rejection::Malformed,
    }
}

impl Drop for ControlEvent {
    fn drop(&mut self) {
        self.plaintext.erase();
    }
}

impl std::fmt::Debug for ControlEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("ControlEvent").field(&self.id()).finish()
    }
}
