//! Users that exist only in the test's memory.

use hoska_group::{Contact, DeviceSecrets, LocalDevice, RecoveryKey, UserLog};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// A user with one device, and no store or process.
pub struct MemoryUser {
    pub secrets: DeviceSecrets,
    pub contact: Contact,
}

impl MemoryUser {
    pub fn generate(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let secrets = DeviceSecrets::generate(rng);
        let log = UserLog::create(&RecoveryKey::generate(rng), secrets.public_keys());
        Self { secrets, contact: Contact { name: format!("user-{seed}"), log } }
    }

    pub fn as_local(&self) -> LocalDevice<'_> {
        LocalDevice { secrets: &self.secrets, log: &self.contact.log, defers_invitations: false }
    }
}
