//! The inbox from which a recovered device learns its user's groups.

use hoska_wire::{Envelope, Topic};
use zeroize::Zeroizing;

use crate::crypto::agreement::AgreementPair;
use crate::identity::{AgreementKey, DeviceKeys, UserLog};
use crate::notice::{Notice, decrypt_notice};

/// An inbox that anyone with a user's contact can write, and only the recovery key can read.
pub struct RecoveryInbox {
    topic: Topic,
    agreement_pair: AgreementPair,
}

impl RecoveryInbox {
    /// Returns the recipient to which notices for the user of `log` are sealed.
    pub fn derive_keys(log: &UserLog) -> Option<DeviceKeys> {
        let agreement_key = AgreementKey(log.get_recovery_agreement_key()?);
        Some(DeviceKeys { signing_key: *log.recovery_key(), agreement_key })
    }

    /// `secret` is the result of [`crate::RecoveryKey::to_agreement_secret`].
    pub fn new(log: &UserLog, secret: &Zeroizing<[u8; 32]>) -> Option<Self> {
        let topic = Self::derive_keys(log)?.derive_id().derive_inbox_topic();
        Some(Self { topic, agreement_pair: AgreementPair::from_seed(secret) })
    }

    /// Returns the topic.
    pub fn topic(&self) -> Topic {
        self.topic
    }

    /// Returns the notice in `envelope`, which anyone may have written.
    pub fn open(&self, envelope: &Envelope) -> Option<Notice> {
        decrypt_notice(envelope, self.topic, &self.agreement_pair)
            .ok()
            .map(|received| received.notice)
    }
}
