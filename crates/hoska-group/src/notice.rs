//! Inbox events: notices that are sealed to one device and signed by their sender.

use hoska_wire::signature::PublicKey;
use hoska_wire::{Class, Envelope, EventId, Header, Seal, Topic, codec};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::crypto::agreement::AgreementPair;
use crate::crypto::{ControlKey, Secret, cipher, generate_bytes};
use crate::error::{AuthorError, Rejection};
use crate::extension::Extension;
use crate::group::{Announcement, GroupInbox};
use crate::identity::{
    AgreementKey, Contact, DeviceId, DeviceKeys, DeviceSecrets, EnrollmentAnswer,
    EnrollmentRequest, LinkToken, UserId, UserLog,
};
use crate::message::OperationId;
use crate::sibling_inbox::SiblingSecret;

/// The most keys that [`crate::Group::share_keys`] puts in one notice.
pub const MAX_SHARED_KEYS: usize = 2048;

const INBOX_CONTEXT: &str = "hoska v1 inbox key";

/// The body of an inbox event. Anyone who knows a device's public keys can send it one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The recipient should sync a group. Only the group's control events prove membership.
    Invitation {
        /// The group.
        group: Topic,
        /// A key event whose view has the recipient.
        key_id: EventId,
    },
    /// The recipient is now a device of a user.
    Link {
        /// The token of the recipient's link request.
        token: LinkToken,
        /// The user's name, and its log with the new link.
        contact: Contact,
    },
    /// A newer log of the recipient's user, for [`UserLog::merge`].
    UserLog(UserLog),
    /// Keys of one group. Each is only a candidate until it matches its event's header.
    KeyShare {
        /// The group.
        group: Topic,
        /// The create or key events, with their keys.
        keys: Vec<(EventId, SharedKey)>,
    },
    /// The sender has messages that the recipient's user wrote. It goes to the author and not to
    /// the group, so receipts grow linearly with the group size.
    Acknowledgment {
        /// The group.
        group: Topic,
        /// The messages.
        ids: Vec<EventId>,
    },
    /// What the sender knows about the devices of its user, for a sibling.
    DeviceLabels {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// At most one per device.
        labels: Vec<DeviceLabel>,
    },
    /// The recipient's user has lost its membership through an event that it may be unable to read.
    Dropped {
        /// The group.
        group: Topic,
        /// That event. The notice ends when the recipient has applied it.
        cause: EventId,
    },
    /// A [`NoticeItem`]. Nothing depends on a notice, so an unknown one is held until an upgrade.
    Extension(Extension),
    /// The urgent messages that the user has dismissed, for a sibling that the sender has linked.
    Dismissals {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// The messages.
        ids: Vec<EventId>,
    },
    /// Whether the removal or leave of the recipient's user stands.
    Removal(RemovalReport),
    /// The sender's [`Notice::Dropped`] with these fields does not count, in either arrival order.
    Withdrawal {
        /// The group.
        group: Topic,
        /// The cause in that notice.
        cause: EventId,
    },
    /// In a group's inbox: the sender's invitations for these creates and grants are saved.
    Confirmation(Vec<EventId>),
    /// The recipient has linked the sender, which belongs to another user.
    LinkRefusal,
    /// In a group's inbox: a control event that concerns members whom the sender does not know.
    Announcement(Announcement),
    /// The sender cannot open keys that block it, and no connected member has answered it.
    KeyRequest {
        /// The group.
        group: Topic,
        /// The entries of its user's log that link the sender.
        log: UserLog,
        /// At most [`crate::MAX_REQUESTED_IDS`] key events.
        key_ids: Vec<EventId>,
    },
}

/// A member's view of a former member, who cannot open the events that decide its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalReport {
    /// The group.
    pub group: Topic,
    /// The deepest head of the sender's frontier. The report ends when the recipient has applied it.
    pub head: EventId,
    /// The number of changes that the sender has applied, which orders reports.
    pub change_count: u64,
    /// The events with the user's deepest grants. The report says nothing about any other grant.
    pub grants: Vec<EventId>,
    /// Whether the user is dropped instead of removed.
    pub is_void: bool,
}

impl RemovalReport {
    /// The most `grants` that a device sends or stores.
    pub const MAX_GRANT_COUNT: usize = 16;
}

/// The payload of a [`Notice::Extension`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoticeItem {
    /// Private keys of the user's sibling inbox, for a sibling.
    SiblingSecrets {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// The newest first.
        secrets: Vec<SiblingSecret>,
    },
    /// An entry of a sibling inbox: a group has granted the user.
    Grant {
        /// Where a device that the group lacks sends its log.
        group: GroupInbox,
        /// The user's devices that got an invitation.
        invited: Vec<DeviceId>,
    },
    /// From a device to itself: it has cancelled a draft that an earlier state of its store has.
    CancelledDraft {
        /// The operation.
        id: OperationId,
        /// The hash of the stored draft.
        hash: [u8; 32],
    },
    /// From a device to itself: it has cancelled a queued addition.
    CancelledAddition {
        /// The group.
        group: Topic,
        /// The user who was to be added.
        user: UserId,
        /// The device's clock when it queued the addition, in nanoseconds. It is only compared for equality.
        call_time: i64,
    },
    /// For a sibling, which may have a queued addition: a removal that no event of the group shows.
    RemovedUser {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// The group. Earlier builds wrote `None` for all groups.
        group: Option<Topic>,
        /// The removed user.
        user: UserId,
    },
    /// For a sibling, which may have a grant that the sender lacks: a removal from all groups.
    RemovedEverywhere {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// The removed user.
        user: UserId,
        /// Groups in which the sender has the user. It removes the user there itself, if it may.
        known_groups: Vec<Topic>,
    },
    /// In the topic of an enrollment link.
    EnrollmentRequest(EnrollmentRequest),
    /// For the sender of such a request.
    EnrollmentAnswer {
        /// The link's ID.
        link: PublicKey,
        /// The decision.
        answer: EnrollmentAnswer,
    },
    /// For a sibling: the user has read these messages.
    ReadMarks {
        /// The user's log, which proves that the sender is a sibling.
        log: UserLog,
        /// The group.
        group: Topic,
        /// The messages.
        ids: Vec<hoska_wire::ShortId>,
    },
    /// In the topic of an off-boarded user, for the operator.
    OffboardingReport(crate::OffboardingReport),
}

impl NoticeItem {
    /// Returns the item in `extension`, unless a later release wrote it.
    pub fn decode(extension: &Extension) -> Option<Self> {
        extension.decode()
    }

    /// Encodes the item.
    pub fn to_notice(&self) -> Notice {
        Notice::Extension(Extension::encode(self, false))
    }
}

/// What helps a user to recognize a device. It is never part of a contact or a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceLabel {
    /// The device.
    pub device: DeviceId,
    /// Empty if the device has no name.
    pub name: String,
    /// Increases with each change of `name`.
    pub name_revision: u32,
    /// The clock of the device that made the link, in seconds since 1970.
    pub linked_at_seconds: Option<u64>,
}

impl DeviceLabel {
    /// Returns a label without a name or a date.
    pub fn new(device: DeviceId) -> Self {
        Self { device, name: String::new(), name_revision: 0, linked_at_seconds: None }
    }
}

/// The part of a key event's material that a device may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedKey {
    /// For a user who is entitled to the messages.
    Secret(Secret),
    /// For any other member.
    Control(ControlKey),
}

/// A notice with a valid signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedNotice {
    /// The device that signed it.
    pub sender: DeviceKeys,
    /// The body.
    pub notice: Notice,
}

/// Seals `notice` to the inbox of `recipient`. The sender cannot open the result.
pub fn seal_notice(
    sender: &DeviceSecrets,
    recipient: &DeviceKeys,
    notice: &Notice,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Envelope, AuthorError> {
    let topic = recipient.derive_id().derive_inbox_topic();
    seal_notice_to(sender, topic, recipient.agreement_key, notice, rng)
}

/// Seals `notice` on `topic` for whoever has the private key of `agreement_key`.
pub(crate) fn seal_notice_to(
    sender: &DeviceSecrets,
    topic: Topic,
    agreement_key: AgreementKey,
    notice: &Notice,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Envelope, AuthorError> {
    let body = Zeroizing::new(codec::encode(&(sender.public_keys(), notice)));
    let seed = Zeroizing::new(sender.generate_hedged(&topic.0, &body, rng));
    let ephemeral_pair = AgreementPair::from_seed(&seed);
    let key = ephemeral_pair
        .derive_as_sender(INBOX_CONTEXT, &agreement_key.0)
        .ok_or(AuthorError::InvalidRecipient)?;
    let header = Header {
        topic,
        class: Class::Control,
        epoch: 0,
        seal: Seal::Inbox { ephemeral_key: ephemeral_pair.public_key },
        dependencies: Vec::new(),
        nonce: generate_bytes(rng),
    };
    Ok(cipher::seal(&header, &key, sender.signing_key(), &body)?)
}

/// Decrypts a notice for `recipient` and checks its signature and any user log in it. A link notice
/// is valid only if it echoes the recipient's token and its log has the recipient as a live device.
pub fn open_notice(
    envelope: &Envelope,
    recipient: &DeviceSecrets,
) -> Result<ReceivedNotice, Rejection> {
    let received =
        decrypt_notice(envelope, recipient.id().derive_inbox_topic(), recipient.agreement_pair())?;
    match &received.notice {
        Notice::Link { token, contact } => {
            if *token != recipient.to_link_request().token || !contact.log.is_live(recipient.id()) {
                return Err(Rejection::UnsolicitedLink);
            }
            check_log(&contact.log)?;
        }
        Notice::UserLog(log)
        | Notice::DeviceLabels { log, .. }
        | Notice::KeyRequest { log, .. }
        | Notice::Dismissals { log, .. } => check_log(log)?,
        Notice::Extension(extension) => {
            if let Some(NoticeItem::SiblingSecrets { log, .. }) = extension.decode() {
                check_log(&log)?;
            }
        }
        Notice::Invitation { .. }
        | Notice::KeyShare { .. }
        | Notice::Acknowledgment { .. }
        | Notice::Dropped { .. }
        | Notice::Withdrawal { .. }
        | Notice::Confirmation(_)
        | Notice::LinkRefusal
        | Notice::Announcement(_)
        | Notice::Removal(_) => {}
    }
    Ok(received)
}

/// Decrypts a notice in the inbox `topic`, and checks only its signature.
pub(crate) fn decrypt_notice(
    envelope: &Envelope,
    topic: Topic,
    agreement_pair: &AgreementPair,
) -> Result<ReceivedNotice, Rejection> {
    let Seal::Inbox { ephemeral_key } = &envelope.header().seal else {
        return Err(Rejection::HeaderMismatch("seal"));
    };
    if envelope.topic() != topic {
        return Err(Rejection::HeaderMismatch("topic"));
    }
    let key = agreement_pair.derive_as_recipient(INBOX_CONTEXT, ephemeral_key);
    let mut plaintext = cipher::open(envelope, key.as_deref().ok_or(Rejection::Undecryptable)?)?;
    let decoded = codec::decode::<(DeviceKeys, Notice)>(&plaintext.body).map(|(sender, notice)| {
        plaintext.verify(envelope, &sender.signing_key).map(|()| ReceivedNotice { sender, notice })
    });
    plaintext.erase();
    Ok(decoded??)
}

fn check_log(log: &UserLog) -> Result<(), Rejection> {
    log.verify()?;
    if log.is_unsupported() { Err(Rejection::Unsupported) } else { Ok(()) }
}
