//! The notices on a group's own topic, in which a device that the group lacks leaves its user's log.

use hoska_wire::{Envelope, Topic};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::Group;
use crate::crypto::agreement::AgreementPair;
use crate::crypto::derive_hash;
use crate::error::AuthorError;
use crate::identity::{AgreementKey, DeviceSecrets, UserLog};
use crate::notice::{Notice, decrypt_notice, seal_notice_to};

/// What a device needs to send a log to all present and future members. It opens nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInbox {
    /// The group ID.
    pub topic: Topic,
    /// The public key. Whoever can open the create event has the private one.
    pub agreement_key: AgreementKey,
}

impl GroupInbox {
    /// Seals `log` for the members.
    pub fn seal_log(
        self,
        sender: &DeviceSecrets,
        log: &UserLog,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Envelope, AuthorError> {
        seal_notice_to(sender, self.topic, self.agreement_key, &Notice::UserLog(log.clone()), rng)
    }
}

impl Group {
    /// Returns the group's inbox.
    pub fn derive_inbox(&self) -> Option<GroupInbox> {
        let agreement_key = AgreementKey(self.derive_inbox_pair()?.public_key);
        Some(GroupInbox { topic: self.id, agreement_key })
    }

    /// Returns the verified log in `envelope`, or `None` for any other content.
    pub fn open_inbox_log(&self, envelope: &Envelope) -> Option<UserLog> {
        match decrypt_notice(envelope, self.id, &self.derive_inbox_pair()?).ok()?.notice {
            Notice::UserLog(log) if log.verify().is_ok() && !log.is_unsupported() => Some(log),
            _ => None,
        }
    }

    fn derive_inbox_pair(&self) -> Option<AgreementPair> {
        let control_key = self.dag.iter_nodes().next()?.control_key()?;
        let seed = derive_hash("hoska v1 group inbox key", &[control_key.as_bytes()]);
        Some(AgreementPair::from_seed(&seed))
    }
}
