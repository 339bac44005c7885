//! The part of an event that relays can read, and its encoding.

use serde::{Deserialize, Serialize};

use super::{EnvelopeError, FORMAT_VERSION, take_array};
use crate::id::{EventId, Topic};

/// The most dependencies that one header names besides its key.
pub const MAX_DEPENDENCIES: usize = 1024;
/// The length of the random nonce that ends every header.
pub const NONCE_LENGTH: usize = 24;

const KEY_WITH_PROOF_TAG: u8 = 4;
const MEMBERSHIP_TAG: u8 = 5;

/// The depth of a key in its group's control DAG. Create and inbox events have epoch 0, a key
/// event has one more than its deepest dependency, and any other event has the epoch of its key.
pub type Epoch = u32;

/// The priority of an event, highest first. Each class of a topic is synchronized separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Class {
    /// Create, membership, key and inbox events.
    Control = 0,
    /// A message that goes ahead of any backlog.
    Urgent = 1,
    /// An ordinary message.
    Message = 2,
    /// A chunk of an attachment, which devices fetch on demand.
    Bulk = 3,
}

impl Class {
    /// Every class, indexed by its encoding.
    pub const ALL: [Self; 4] = [Self::Control, Self::Urgent, Self::Message, Self::Bulk];
}

/// Identifies the key that decrypts an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seal {
    /// A group's create event, under a control key that the first key events hold.
    Root {
        /// The hash of that control key.
        control_commitment: [u8; 32],
    },
    /// A key event, under its own control key.
    Key(Box<KeySeal>),
    /// A message under the content key of `key_id`, or a membership event without an author proof
    /// under its control key. Only earlier releases wrote the latter.
    Member {
        /// The key event.
        key_id: EventId,
    },
    /// A membership event with an author proof, under the control key of `key_id`.
    Membership {
        /// The key event.
        key_id: EventId,
    },
    /// A notice for the one device that owns the topic.
    Inbox {
        /// The sender's single-use X25519 public key.
        ephemeral_key: [u8; 32],
    },
}

/// The header fields of a key event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySeal {
    /// The X25519 public key that all wraps share.
    pub ephemeral_key: [u8; 32],
    /// The hash of the control key.
    pub control_commitment: [u8; 32],
    /// The hash of the content key.
    pub content_commitment: [u8; 32],
    /// [`super::hash_wraps`] of all wraps, through which the event ID covers them.
    pub wraps_hash: [u8; 32],
    /// [`super::hash_invitations`] of the invitation list. It is `None` on a key event of an earlier
    /// release, which has neither that list nor an author proof.
    pub invitations_hash: Option<[u8; 32]>,
}

/// The part of an event that relays can read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// All zero on a create event, whose topic is its own ID. Prefer [`super::Envelope::topic`].
    pub topic: Topic,
    /// The priority.
    pub class: Class,
    /// The depth of the key.
    pub epoch: Epoch,
    /// The key.
    pub seal: Seal,
    /// Ascending, without duplicates and without the key: control events, or a message's parent.
    pub dependencies: Vec<EventId>,
    /// Random; selects the event's cipher key.
    pub nonce: [u8; NONCE_LENGTH],
}

impl Header {
    /// Encodes the header. These bytes are the cipher's associated data and are signed.
    pub fn encode(&self) -> Vec<u8> {
        let (tag, seal_fields): (u8, &[&[u8; 32]]) = match &self.seal {
            Seal::Root { control_commitment } => (0, &[control_commitment]),
            Seal::Key(key) => (
                if key.invitations_hash.is_some() { KEY_WITH_PROOF_TAG } else { 1 },
                &[
                    &key.ephemeral_key,
                    &key.control_commitment,
                    &key.content_commitment,
                    &key.wraps_hash,
                ],
            ),
            Seal::Member { key_id } => (2, &[&key_id.0]),
            Seal::Inbox { ephemeral_key } => (3, &[ephemeral_key]),
            Seal::Membership { key_id } => (MEMBERSHIP_TAG, &[&key_id.0]),
        };
        // A count that does not fit stays above MAX_DEPENDENCIES, so parsing refuses it.
        let dependency_count = u16::try_from(self.dependencies.len()).unwrap_or(u16::MAX);
        let mut bytes = Vec::with_capacity(256);
        bytes.push(FORMAT_VERSION);
        bytes.extend_from_slice(&self.topic.0);
        bytes.extend_from_slice(&[self.class as u8, tag]);
        bytes.extend_from_slice(&self.epoch.to_be_bytes());
        bytes.extend(seal_fields.iter().copied().flatten());
        if let Seal::Key(key) = &self.seal {
            bytes.extend(key.invitations_hash.iter().flatten());
        }
        bytes.extend_from_slice(&dependency_count.to_be_bytes());
        bytes.extend(self.dependencies.iter().flat_map(|id| id.0));
        bytes.extend_from_slice(&self.nonce);
        bytes
    }

    pub(super) fn decode(input: &mut &[u8]) -> Result<Self, EnvelopeError> {
        let (Preamble { topic, class, seal_kind, epoch }, tag) = Preamble::decode(input)?;
        let seal = match seal_kind {
            SealKind::Root => Seal::Root { control_commitment: take_array(input)? },
            SealKind::Key => Seal::Key(Box::new(KeySeal {
                ephemeral_key: take_array(input)?,
                control_commitment: take_array(input)?,
                content_commitment: take_array(input)?,
                wraps_hash: take_array(input)?,
                invitations_hash: (tag == KEY_WITH_PROOF_TAG)
                    .then(|| take_array(input))
                    .transpose()?,
            })),
            SealKind::Member if tag == MEMBERSHIP_TAG => {
                Seal::Membership { key_id: EventId(take_array(input)?) }
            }
            SealKind::Member => Seal::Member { key_id: EventId(take_array(input)?) },
            SealKind::Inbox => Seal::Inbox { ephemeral_key: take_array(input)? },
        };
        let dependencies = (0..u16::from_be_bytes(take_array(input)?))
            .map(|_| take_array(input).map(EventId))
            .collect::<Result<_, _>>()?;
        let header = Self { topic, class, epoch, seal, dependencies, nonce: take_array(input)? };
        header.validate()?;
        Ok(header)
    }

    fn validate(&self) -> Result<(), EnvelopeError> {
        let (is_in_epoch_zero, allowed_dependency_counts) = match (&self.seal, self.class) {
            (Seal::Root { .. } | Seal::Inbox { .. }, Class::Control) => (true, 0..=0),
            (Seal::Key(_), Class::Control) => (false, 1..=MAX_DEPENDENCIES),
            (Seal::Member { .. } | Seal::Membership { .. }, Class::Control) => {
                (false, 0..=MAX_DEPENDENCIES)
            }
            (Seal::Member { .. }, Class::Urgent | Class::Message) => (false, 0..=1),
            (Seal::Member { .. }, Class::Bulk) => (false, 0..=0),
            _ => return Err(EnvelopeError::InvalidField("class")),
        };
        if (self.epoch == 0) != is_in_epoch_zero {
            return Err(EnvelopeError::InvalidField("epoch"));
        }
        if matches!(self.seal, Seal::Root { .. }) && self.topic.0 != [0; 32] {
            return Err(EnvelopeError::InvalidField("topic"));
        }
        if !allowed_dependency_counts.contains(&self.dependencies.len())
            || !self.dependencies.is_sorted_by(|left, right| left < right)
            || self.key_id().is_some_and(|key_id| self.dependencies.contains(&key_id))
        {
            return Err(EnvelopeError::InvalidField("dependencies"));
        }
        Ok(())
    }

    /// Returns the key event that this event is sealed under, unless it carries its own key.
    pub fn key_id(&self) -> Option<EventId> {
        match self.seal {
            Seal::Member { key_id } | Seal::Membership { key_id } => Some(key_id),
            _ => None,
        }
    }

    /// Returns true if an author proof follows the header.
    pub fn has_proof(&self) -> bool {
        match &self.seal {
            Seal::Key(key) => key.invitations_hash.is_some(),
            Seal::Membership { .. } => true,
            Seal::Root { .. } | Seal::Member { .. } | Seal::Inbox { .. } => false,
        }
    }

    /// Iterates over everything that the event depends on: its key, then `dependencies`.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = EventId> + '_ {
        self.key_id().into_iter().chain(self.dependencies.iter().copied())
    }

    /// Returns the message that this one replies to.
    pub fn get_parent(&self) -> Option<EventId> {
        self.dependencies.first().copied().filter(|_| self.class != Class::Control)
    }
}

/// The type of an event, as far as its header tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealKind {
    /// [`Seal::Root`].
    Root,
    /// [`Seal::Key`].
    Key,
    /// [`Seal::Member`] or [`Seal::Membership`].
    Member,
    /// [`Seal::Inbox`].
    Inbox,
}

/// The fixed-length start of a header, which is all that an expired event retains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// As in [`Envelope::topic`](super::Envelope::topic).
    pub topic: Topic,
    /// The priority.
    pub class: Class,
    /// The kind of seal.
    pub seal_kind: SealKind,
    /// The depth of the key.
    pub epoch: Epoch,
}

impl Preamble {
    /// Parses the start of the envelope with ID `id`. The topic is right for a create event too.
    pub fn parse(id: EventId, mut bytes: &[u8]) -> Result<Self, EnvelopeError> {
        let (mut preamble, _) = Self::decode(&mut bytes)?;
        if preamble.seal_kind == SealKind::Root {
            preamble.topic = id.into();
        }
        Ok(preamble)
    }

    /// Returns the preamble and the tag of its seal.
    fn decode(input: &mut &[u8]) -> Result<(Self, u8), EnvelopeError> {
        let [version] = take_array(input)?;
        if version != FORMAT_VERSION {
            return Err(EnvelopeError::UnsupportedVersion(version));
        }
        let topic = Topic(take_array(input)?);
        let [class, tag] = take_array(input)?;
        let class = *Class::ALL.get(class as usize).ok_or(EnvelopeError::InvalidField("class"))?;
        let seal_kind = match tag {
            0 => SealKind::Root,
            1 | KEY_WITH_PROOF_TAG => SealKind::Key,
            2 | MEMBERSHIP_TAG => SealKind::Member,
            3 => SealKind::Inbox,
            _ => return Err(EnvelopeError::InvalidField("seal")),
        };
        Ok((Self { topic, class, seal_kind, epoch: Epoch::from_be_bytes(take_array(input)?) }, tag))
    }
}
