//! The decrypted part of an event. Fields with a leading underscore only complete the encoding.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};

use super::crypto::Key;
use super::envelope::take;
use super::user_log::{Log, Signature};
use super::{Author, Id};

#[derive(Clone, Debug, Deserialize)]
pub struct ControlBody {
    pub author: Author,
    pub operation: Operation,
}

/// `authority` is the event that holds the author's grant.
#[derive(Clone, Debug, Deserialize)]
pub enum Operation {
    Create { name: String, is_direct: bool, _predecessor: Option<Id>, contacts: Vec<Contact> },
    Rotate { held_keys: Vec<(Id, Key)>, logs: Vec<Log>, former_logs: Vec<Log> },
    Grant { authority: Id, grants: Vec<(Contact, Role)> },
    Remove { authority: Id, removals: Vec<(Id, Vec<LastSeen>)> },
    Leave { authority: Id, last_seen: Vec<LastSeen>, _recovery_signature: Option<Signature> },
    Amend { authority: Id, items: Vec<Amendment> },
}

/// An item of [`Operation::Amend`]. The simulated devices author no unknown kind.
#[derive(Clone, Debug, Deserialize)]
#[serde(remote = "Self")]
pub enum Amendment {
    Remove {
        user: Id,
    },
    Leave {
        recovery_signature: Option<Signature>,
    },
    Demote {
        user: Id,
    },
    Ratify {
        user: Id,
        exclusions: Vec<Id>,
        rejected: Vec<Id>,
    },
    Cutoff {
        user: Id,
        exclusions: Vec<Id>,
        last_seen: Vec<LastSeen>,
        is_final: bool,
        unread_keys: Vec<Id>,
    },
    Restore {
        user: Id,
        since: Vec<Id>,
    },
    Rename {
        name: String,
    },
    Close,
    Succeed {
        _name: String,
    },
    RatifyMessages {
        user: Id,
    },
    CutoffTime {
        user: Id,
        unix_seconds: u64,
    },
    DismissKeys {
        keys: Vec<Id>,
    },
    SetUnsyncedSealing {
        is_held: bool,
    },
}

#[derive(Clone, Debug, Deserialize)]
pub struct Contact {
    _name: String,
    pub log: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Role {
    Member,
    Admin,
}

/// A message that a removal or cutoff covers.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct LastSeen {
    pub device: Id,
    pub sequence: u64,
    pub id: Id,
}

#[derive(Clone, Debug, Deserialize)]
pub enum Notice {
    Invitation { group: Id, key: Id },
    Link { _token: [u8; 16], contact: Contact },
    UserLog(Log),
    KeyShare { group: Id, keys: Vec<(Id, SharedKey)> },
    Acknowledgment { _group: Id, _ids: Vec<Id> },
    DeviceLabels { log: Log, _labels: Vec<(Id, String, u32, Option<u64>)> },
    Dropped { group: Id, cause: Id },
    Extension(NoticeItem),
    Dismissals { _log: Log, _ids: Vec<Id> },
    Removal { group: Id, head: Id, _change_count: u64, _grants: Vec<Id>, _is_void: bool },
    Withdrawal { group: Id, cause: Id },
    Confirmation { _grants: Vec<Id> },
    LinkRefusal,
    Announcement { _id: Id, _kind: u8, _log: Log },
    KeyRequest { _group: Id, _log: Log, _keys: Vec<Id> },
}

/// The payload of [`Notice::Extension`].
#[derive(Clone, Debug, Deserialize)]
#[serde(remote = "Self")]
pub enum NoticeItem {
    SiblingSecrets { log: Log, secrets: Vec<Key> },
    Grant { _group: Id, _agreement_key: Key, _invited: Vec<Id> },
    CancelledDraft { _id: [u8; 16], _hash: Id },
    CancelledAddition { _group: Id, _user: Id, _call_time: i64 },
    RemovedUser { _log: Log, _group: Option<Id>, _user: Id },
    RemovedEverywhere { _log: Log, _user: Id, _known_groups: Vec<Id> },
}

#[derive(Clone, Debug, Deserialize)]
pub enum SharedKey {
    Secret(Key),
    Control(Key),
}

#[derive(Clone, Debug)]
pub struct Message {
    pub counter: u32,
    pub sequence: u64,
    pub sent_at: u64,
    pub previous: Option<Id>,
    pub operation_id: Option<[u8; 16]>,
    pub text: String,
}

impl ControlBody {
    /// A key event with an author proof has its invitees after the operation.
    pub fn parse(body: &[u8]) -> Option<Self> {
        let (body, rest) = postcard::take_from_bytes::<Self>(body).ok()?;
        let is_key = matches!(body.operation, Operation::Rotate { .. });
        (rest.is_empty() || is_key && decode::<Vec<[u8; 8]>>(rest).is_some()).then_some(body)
    }
}

impl Operation {
    /// Lists the user logs that the operation adds to views.
    pub fn list_logs(&self) -> Vec<&Log> {
        match self {
            Self::Create { contacts, .. } => contacts.iter().map(|contact| &contact.log).collect(),
            Self::Rotate { logs, .. } => logs.iter().collect(),
            Self::Grant { grants, .. } => grants.iter().map(|(contact, _)| &contact.log).collect(),
            Self::Remove { .. } | Self::Leave { .. } | Self::Amend { .. } => Vec::new(),
        }
    }

    pub fn list_amendments(&self) -> &[Amendment] {
        if let Self::Amend { items, .. } = self { items } else { &[] }
    }
}

/// Decodes the extension that contains the amendment.
impl<'de> Deserialize<'de> for Amendment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (is_critical, payload) = <(bool, &[u8])>::deserialize(deserializer)?;
        Self::deserialize(&mut postcard::Deserializer::from_bytes(payload))
            .ok()
            .filter(|item| {
                is_critical
                    != matches!(
                        item,
                        Self::Rename { .. } | Self::CutoffTime { .. } | Self::DismissKeys { .. }
                    )
            })
            .ok_or_else(|| D::Error::custom("an amendment has an invalid payload or is_critical"))
    }
}

impl<'de> Deserialize<'de> for NoticeItem {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (_is_critical, payload) = <(bool, &[u8])>::deserialize(deserializer)?;
        Self::deserialize(&mut postcard::Deserializer::from_bytes(payload))
            .map_err(D::Error::custom)
    }
}

impl Notice {
    pub fn parse(body: &[u8]) -> Option<Self> {
        decode::<([Key; 2], Self)>(body).map(|(_sender, notice)| notice)
    }
}

impl Message {
    pub fn parse(body: &[u8]) -> Option<Self> {
        let ((_author_index, counter, sequence, sent_at, flags), mut rest) =
            postcard::take_from_bytes::<(u32, u32, u64, u64, u32)>(body).ok()?;
        let previous = if flags & 1 == 0 { None } else { Some(Id(take(&mut rest)?)) };
        let operation_id = if flags & 2 == 0 { None } else { Some(take(&mut rest)?) };
        Some(Self {
            counter,
            sequence,
            sent_at,
            previous,
            operation_id,
            text: str::from_utf8(rest).ok()?.to_owned(),
        })
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes_exact(bytes).ok()
}
