//! The record at relays that a user has used a link request.

use hoska_wire::signature::SigningKey;

use super::{DeviceSecrets, LinkRequest, RecoveryKey, UserId, UserLog};
use crate::crypto::derive_hash;

impl LinkRequest {
    /// Derives the claim of `user` to this request. It is a log whose recovery key only the holders of
    /// the request can derive, so a [lookup](crate::RevocationInbox) by any of them finds it.
    pub fn derive_claim(&self, user: UserId) -> UserLog {
        let token = hoska_wire::codec::encode(&self.token);
        let key = SigningKey::from_seed(&derive_hash("hoska v1 link claim", &[&token]));
        let seed = derive_hash("hoska v1 link claimant", &[&token, &user.0]);
        UserLog::create(&RecoveryKey(key), DeviceSecrets::from_seed(&seed).public_keys())
    }
}
