//! Event bodies, sealing, and the membership and key rules, as pure functions.
//!
//! Nothing here reads a clock, a disk or the network, and randomness is an argument.
//! `docs/protocol.md` specifies the formats and rules, and `docs/threat-model.md` their limits.
//!
//! | Task | Entry points |
//! |---|---|
//! | Create a user, link or revoke a device | [`DeviceSecrets`], [`RecoveryKey`], [`UserLog`] |
//! | Receive a control event | [`unwrap_secret`], [`ControlEvent::open`], [`Group::apply`] |
//! | Receive messages | [`Group::get_key_view`], [`MessageBatch`], [`Group::check_parent`] |
//! | Send a message | [`Group::select_key`], [`Group::rotate_key`], [`seal_message`] |
//! | Change membership | [`create_group`], [`Group::grant`], [`Group::remove`], [`Group::leave`] |
//! | Exclude before a sync, and decide after it | [`Group::remove_unsynced`], [`Group::decide`] |
//! | Update an old contact | [`RevocationInbox`], [`UserLog::merge`] |
//! | Mark late messages | [`Group::find_cutoffs`] |
//! | Repair | [`Request`], [`Group::is_responder`], [`Group::share_keys`], [`Notice`] |

mod amendment;
mod author_proof;
mod control;
mod crypto;
mod description;
mod error;
mod extension;
mod group;
mod identity;
mod index_set;
mod membership;
mod message;
mod notice;
mod recovery_inbox;
mod request;
mod revocation_inbox;
mod sibling_inbox;
#[cfg(test)]
mod tests;

pub use amendment::ExclusionId;
pub use author_proof::AuthorProof;
pub use control::{
    ControlEvent, GroupInfo, MAX_MEMBERS, MAX_NAME_LENGTH, Removal, Role, authenticate_unsupported,
};
pub use crypto::invitation::{InvitingKey, open_invitation};
pub use crypto::{ContentKey, ControlKey, Secret, WrapAudit, rebuild_wraps, unwrap_secret};
pub use description::Action;
pub use error::{AuthorError, Rejection};
pub use extension::{EXTENSION_LEVEL, Extension};
pub use group::{
    Announcement, AnnouncementKind, Authored, DecisionOptions, FIRST_UNRANKED_ATTEMPT, Group,
    GroupInbox, KeyOptions, KeySelection, KeyUsage, MAX_MESSAGES_PER_KEY, MembershipGap, MergeDuty,
    UnopenedEvent, UnopenedVerdict, create_group,
};
pub use identity::{
    AgreementKey, Author, Contact, DeviceId, DeviceKeys, DeviceSecrets, Generation, GroupCutoff,
    LastSeen, LinkRequest, LinkToken, LinkedDevice, LocalDevice, LogError, LogSigner,
    MAX_LIVE_DEVICES, MAX_LOG_ENTRIES, MAX_LOG_SIZE, ParseTextError, RecoveryKey, RevocationTarget,
    UserId, UserLog,
};
pub use identity::{
    Applicant, ENROLLMENT_LINK_PREFIX, EnrollmentAnswer, EnrollmentLink, EnrollmentRequest,
};
pub use identity::{OffboardingReport, RemovalState, find_contacts, normalize_characters};
pub use membership::{
    ChangeSummary, Cutoff, Decision, DroppedUser, KeyView, Member, RosterEntry, SummaryKind,
    SyncProgress, View,
};
pub use message::{
    Attachment, Content, Correction, Location, Message, MessageBatch, MessageDraft, OperationId,
    Replacement, open_message, seal_message, verify_messages,
};
pub use notice::{
    DeviceLabel, MAX_SHARED_KEYS, Notice, NoticeItem, ReceivedNotice, RemovalReport, SharedKey,
    open_notice, seal_notice,
};
pub use recovery_inbox::RecoveryInbox;
pub use request::{MAX_REQUESTED_IDS, Request, RequestKind};
pub use revocation_inbox::RevocationInbox;
pub use sibling_inbox::{SiblingInbox, SiblingSecret};
