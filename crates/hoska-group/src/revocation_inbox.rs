//! The inbox in which a user publishes its revocations for everyone who has its contact.

use hoska_wire::{Envelope, Topic};
use serde::{Deserialize, Serialize};

use crate::crypto::derive_hash;
use crate::identity::{DeviceKeys, DeviceSecrets, UserId, UserLog};
use crate::notice::{Notice, open_notice};

/// An inbox whose keys derive from a user's public recovery key. Every contact of the user has that
/// key, however old it is. Relays see only its hash, the user ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevocationInbox {
    user_id: UserId,
    secrets: DeviceSecrets,
}

impl RevocationInbox {
    /// Derives the inbox of the user of `log`.
    pub fn new(log: &UserLog) -> Self {
        let seed = derive_hash("hoska v1 revocation inbox", &[&log.recovery_key().0]);
        Self { user_id: log.user_id(), secrets: DeviceSecrets::from_seed(&seed) }
    }

    /// Returns the user.
    pub fn user_id(&self) -> UserId {
        self.user_id
    }

    /// Returns the topic.
    pub fn topic(&self) -> Topic {
        self.secrets.id().derive_inbox_topic()
    }

    /// Returns the recipient to which a [`Notice::UserLog`] is sealed.
    pub fn public_keys(&self) -> DeviceKeys {
        self.secrets.public_keys()
    }

    /// Returns the verified log of the user in `envelope`, or `None` for any other content.
    pub fn open_log(&self, envelope: &Envelope) -> Option<UserLog> {
        match open_notice(envelope, &self.secrets).ok()?.notice {
            Notice::UserLog(log) if log.user_id() == self.user_id => Some(log),
            _ => None,
        }
    }
}
