//! Why an event is invalid, and why a device cannot author one.

use hoska_wire::codec::DecodeError;
use hoska_wire::signature::InvalidSignature;
use hoska_wire::{EnvelopeError, Epoch, EventId};

use crate::control::{MAX_MEMBERS, MAX_NAME_LENGTH};
use crate::identity::UserId;

/// Why an event is invalid. The cause depends only on the event and its causal past, so every
/// device that can decrypt the event reaches the same verdict.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The ciphertext does not authenticate under the key that the header names.
    #[error("ciphertext does not authenticate under the event's key")]
    Undecryptable,
    /// The plaintext is not a body of the kind that the header announces.
    #[error("event body is malformed")]
    Malformed,
    /// Not a verdict: only a later release can evaluate the event. Hold it until
    /// [`crate::EXTENSION_LEVEL`] grows.
    #[error("event needs a later release of Hoska")]
    Unsupported,
    /// The signature of the event, or of a user log inside it, is invalid.
    #[error("signature is invalid")]
    InvalidSignature,
    /// The author proof does not decrypt, has an invalid signature or names another author.
    #[error("author proof is invalid or does not name the event's author")]
    InvalidProof,
    /// The seal, class, topic or dependency count does not fit the event's body or its group.
    #[error("header field `{0}` does not match the event")]
    HeaderMismatch(&'static str),
    /// The epoch in the header is not the one that the dependencies give.
    #[error("epoch is {actual}; expected {expected}")]
    WrongEpoch {
        /// The epoch in the header.
        actual: Epoch,
        /// The epoch that the dependencies give.
        expected: Epoch,
    },
    /// A dependency is not an applied control event of this group, or is not the key it must be.
    #[error("dependency {0} is not a suitable control event of this group")]
    InvalidDependency(EventId),
    /// A key event does not hold exactly the control keys of the maximal keys in its past.
    #[error("key event does not hold the control keys of the keys that it follows")]
    MissingControlKey,
    /// The invitees of a key event are not devices of its roster, or do not give its invitations.
    #[error("the invitees of the key event do not match its roster or its invitations hash")]
    InvalidInvitations,
    /// The author is not a member, or its device is not linked or is revoked.
    #[error("author is not a live device of a member")]
    NotLive,
    /// The author's grant does not have the admin role.
    #[error("only an admin may change the group or its members")]
    NotAdmin,
    /// The target of a removal is an admin that is not junior to the author.
    #[error("admin {0} is not junior to the author")]
    Outranked(UserId),
    /// The target of a removal, or the owner of a user log, is not a member.
    #[error("user {0} is not a member")]
    NotMember(UserId),
    /// The target of a demotion is not an admin.
    #[error("user {0} is not an admin")]
    TargetNotAdmin(UserId),
    /// The author of a succession is not the most senior member of an open group without an admin.
    #[error("only the most senior member of an open group without an admin may take that role")]
    NotSuccessor,
    /// One event names a user twice.
    #[error("user {0} is listed more than once")]
    DuplicateUser(UserId),
    /// A create or membership event names no user, or too many.
    #[error("event names {0} users; expected 1 to {MAX_MEMBERS}")]
    UserCount(usize),
    /// A group or user name is too long.
    #[error("name length {0} exceeds the limit of {MAX_NAME_LENGTH} bytes")]
    NameTooLong(usize),
    /// The event would change the two users of a direct conversation.
    #[error("a direct conversation has exactly two fixed users")]
    DirectConversation,
    /// The creator's leave is not signed by the creator's recovery key.
    #[error("leave lacks a valid signature by the recovery key of the group's creator")]
    RecoveryKeyRequired,
    /// The parent is not a message of this group under the reply's key or an ancestor of it.
    #[error("parent {0} is not a message under the reply's key or an earlier one")]
    InvalidParent(EventId),
    /// A link notice does not echo this device's token or does not link this device.
    #[error("link notice does not answer this device's link request")]
    UnsolicitedLink,
}

impl From<InvalidSignature> for Rejection {
    fn from(_: InvalidSignature) -> Self {
        Self::InvalidSignature
    }
}

impl From<DecodeError> for Rejection {
    fn from(_: DecodeError) -> Self {
        Self::Malformed
    }
}

/// Why a device cannot author an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthorError {
    /// Every device would reject the event.
    #[error(transparent)]
    Invalid(#[from] Rejection),
    /// The event does not fit in an envelope.
    #[error(transparent)]
    Envelope(#[from] EnvelopeError),
    /// The grant would make the group too large.
    #[error("group would have {0} members; the limit is {MAX_MEMBERS}")]
    GroupFull(usize),
    /// The group would have members and no admin.
    #[error("the last admin must make another member admin, or close the group")]
    LastAdmin,
    /// The admin was dropped itself when the messages were sent, or was added by one who was.
    #[error(
        "this admin, or the one who added it, has missed those messages too; an admin who was a \
         member at that time must restore them"
    )]
    CannotRestore,
    /// An admin has closed the group.
    #[error("the group is closed")]
    Closed,
    /// The recipient's X25519 key has low order, so nothing can be sealed to it.
    #[error("recipient's agreement key is invalid")]
    InvalidRecipient,
    /// The key event's author did not wrap the secret for exactly the devices in its view.
    #[error("wraps of key {0} cannot be recomputed from its secret")]
    BadWraps(EventId),
}
