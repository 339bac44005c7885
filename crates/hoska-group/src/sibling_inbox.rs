//! The inbox from which a linked device learns the groups that added its user without it.

use hoska_wire::{Envelope, Topic};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::crypto::agreement::AgreementPair;
use crate::crypto::derive_hash;
use crate::error::AuthorError;
use crate::group::GroupInbox;
use crate::identity::{AgreementKey, DeviceId, DeviceSecrets, UserLog};
use crate::notice::{Notice, NoticeItem, decrypt_notice, seal_notice_to};

/// A private key of a [`SiblingInbox`]. It opens no group.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiblingSecret(pub [u8; 32]);

impl SiblingSecret {
    /// Derives the secret that `device` publishes with `log`. It changes with each revocation or
    /// reset, so an excluded device does not have it.
    pub fn derive(device: &DeviceSecrets, log: &UserLog) -> Self {
        let exclusion_ids = log.list_exclusion_ids().into_iter().flat_map(|id| id.0);
        let parts = [device.seed(), &Vec::from_iter(exclusion_ids)[..]];
        Self(derive_hash("hoska v1 sibling secret", &parts))
    }

    pub(crate) fn to_public_key(self) -> AgreementKey {
        AgreementKey(AgreementPair::from_seed(&self.0).public_key)
    }
}

impl std::fmt::Debug for SiblingSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SiblingSecret")
    }
}

/// An inbox that anyone with a user's contact can write, and only the user's devices can read.
#[derive(Clone, Copy, Debug)]
pub struct SiblingInbox(Topic);

impl SiblingInbox {
    /// Derives the inbox of the user of `log`.
    pub fn new(log: &UserLog) -> Self {
        Self(Topic(derive_hash("hoska v1 sibling inbox topic", &[&log.recovery_key().0])))
    }

    /// Returns the topic.
    pub fn topic(self) -> Topic {
        self.0
    }

    /// Seals one entry for each sibling key in the union of `log` and `other_logs`, which are of one
    /// user. Its live devices get invitations instead.
    pub fn seal_entries(
        sender: &DeviceSecrets,
        log: &UserLog,
        other_logs: &[UserLog],
        group: GroupInbox,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Vec<Envelope>, AuthorError> {
        let log = &other_logs.iter().fold(log.clone(), |union, other| union.to_union(other));
        let invited = log.iter_live_devices().map(|device| device.id).collect();
        let (topic, notice) = (Self::new(log).0, NoticeItem::Grant { group, invited }.to_notice());
        let results = log.list_sibling_keys().into_iter();
        let results = results.map(|key| seal_notice_to(sender, topic, key, &notice, rng));
        // Another user's unusable key must not fail its grant.
        results.filter(|result| !matches!(result, Err(AuthorError::InvalidRecipient))).collect()
    }

    /// Returns the group and the invited devices in `envelope`, which anyone may have written.
    pub fn open_entry(
        self,
        envelope: &Envelope,
        secret: SiblingSecret,
    ) -> Option<(GroupInbox, Vec<DeviceId>)> {
        let received = decrypt_notice(envelope, self.0, &AgreementPair::from_seed(&secret.0));
        let Notice::Extension(extension) = received.ok()?.notice else { return None };
        match NoticeItem::decode(&extension)? {
            NoticeItem::Grant { group, invited } => Some((group, invited)),
            _ => None,
        }
    }
}
