//! What devices tell the operator about a user whom it has off-boarded.

use hoska_wire::credential::{Certificate, Delegation, derive_user_tag};
use hoska_wire::signature::{PublicKey, Signature, SigningKey};
use hoska_wire::{Credential, Envelope, Topic};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::recovery_agreement::convert_public_key;
use super::{AgreementKey, DeviceId, DeviceSecrets, RecoveryKey, UserId};
use crate::crypto::agreement::AgreementPair;
use crate::crypto::derive_hash;
use crate::error::AuthorError;
use crate::notice::{Notice, NoticeItem, ReceivedNotice, decrypt_notice, seal_notice_to};

const CREDENTIAL_CONTEXT: &str = "hoska v1 offboarded credential";

/// How far the removal of an off-boarded user from one group has got, as one device sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RemovalState {
    /// The device removes the user, or relays have not confirmed the removal or closure yet.
    Removing,
    /// Only another admin can remove the user.
    AwaitingAdmin,
    /// Nobody can, so the group needs a successor.
    NeedsSuccessor,
    /// The device's user is no longer in the group.
    Left,
    /// The group is closed.
    Closed,
    /// Relays have saved the removal.
    Removed,
}

/// The payload of a notice in the topic of an off-boarded user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OffboardingReport {
    /// From a member of a group that has or had the user. It does not name the group.
    Group {
        /// The group's ID.
        group: Topic,
        /// The number of its changes that the sender has applied, which orders reports.
        change_count: u64,
        /// What the sender sees.
        state: RemovalState,
        /// The name of the sender's user.
        reporter_name: String,
    },
    /// From a device of the user that has learned of the off-boarding, so relays still admit it.
    Credential {
        /// From the operator to its key.
        chain: Vec<Certificate>,
        /// By that key, so that nobody can have another's credential revoked.
        signature: Signature,
    },
}

impl OffboardingReport {
    /// Returns the topic of the reports about `user`.
    pub fn derive_topic(user: UserId) -> Topic {
        Topic(derive_hash("hoska v1 offboarding topic", &[&derive_user_tag(&user.0).0]))
    }

    /// Returns the report that a device of `user` has `credential`.
    pub fn from_credential(credential: &Credential, user: UserId) -> Self {
        let signature = credential.key.sign(CREDENTIAL_CONTEXT, &[&user.0]);
        Self::Credential { chain: credential.get_chain(), signature }
    }

    /// Seals the report so that only the operator can read it.
    pub fn seal(
        self,
        sender: &DeviceSecrets,
        user: UserId,
        operator_key: &PublicKey,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        let key =
            AgreementKey(convert_public_key(operator_key).ok_or(AuthorError::InvalidRecipient)?);
        let notice = NoticeItem::OffboardingReport(self).to_notice();
        seal_notice_to(sender, Self::derive_topic(user), key, &notice, rng)
    }

    /// Returns the sender and the report in `envelope`. Nothing shows that the sender is in the group.
    pub fn open(
        envelope: &Envelope,
        user: UserId,
        operator_key: &SigningKey,
    ) -> Option<(DeviceId, Self)> {
        let pair =
            AgreementPair::from_seed(&RecoveryKey(operator_key.clone()).to_agreement_secret());
        let ReceivedNotice { sender, notice: Notice::Extension(extension) } =
            decrypt_notice(envelope, Self::derive_topic(user), &pair).ok()?
        else {
            return None;
        };
        let NoticeItem::OffboardingReport(report) = NoticeItem::decode(&extension)? else {
            return None;
        };
        if let Self::Credential { chain, signature } = &report {
            let (leaf, issuers) = chain.split_last()?;
            let delegation = Delegation { issuers: issuers.to_vec(), scope: leaf.scope };
            let authorization =
                delegation.verify(&operator_key.public_key(), &leaf.key, &leaf.signature);
            // Any holder of a link can certify an applicant's key.
            authorization.ok().filter(|it| it.restriction.is_none())?;
            leaf.key.verify(CREDENTIAL_CONTEXT, &[&user.0], signature).ok()?;
        }
        Some((sender.derive_id(), report))
    }
}
