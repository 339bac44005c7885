//! Devices, users, and the texts that people exchange to introduce them.

mod device;
mod device_table;
mod enrollment;
mod link_claim;
mod log;
mod log_entry;
mod offboarding;
mod pasted;
mod recovery;
mod recovery_agreement;
mod text;

pub use device::{AgreementKey, DeviceId, DeviceKeys, DeviceSecrets, LinkToken};
pub(crate) use device_table::{DeviceTable, Revocation};
pub use enrollment::{
    Applicant, ENROLLMENT_LINK_PREFIX, EnrollmentAnswer, EnrollmentLink, EnrollmentRequest,
};
pub use log::{
    LogError, LogSigner, MAX_LIVE_DEVICES, MAX_LOG_ENTRIES, MAX_LOG_SIZE, RevocationTarget, UserLog,
};
pub use log_entry::{Generation, GroupCutoff, LastSeen, LinkedDevice};
pub use offboarding::{OffboardingReport, RemovalState};
pub use pasted::{find_contacts, normalize_characters};
pub use recovery::{RecoveryKey, UserId};
use serde::{Deserialize, Serialize};
pub use text::{Contact, LinkRequest, ParseTextError};

/// One device of one user. A log can link any public keys, so a device ID alone names no user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Author {
    /// The user.
    pub user: UserId,
    /// The device.
    pub device: DeviceId,
}

/// The device that authors an event.
#[derive(Clone, Copy, Debug)]
pub struct LocalDevice<'a> {
    /// Its private keys.
    pub secrets: &'a DeviceSecrets,
    /// Its user's log, which may have entries that a group lacks.
    pub log: &'a UserLog,
    /// Whether its new keys leave the invitations of other devices to a later key, because a lookup
    /// or a sync may yet show that one of them is excluded. Its messages then need no invitations.
    pub defers_invitations: bool,
}

impl LocalDevice<'_> {
    /// Returns the same device with another value of [`Self::defers_invitations`].
    pub fn with_deferral(self, defers_invitations: bool) -> Self {
        Self { defers_invitations, ..self }
    }

    /// Returns the user and device IDs.
    pub fn to_author(&self) -> Author {
        Author { user: self.log.user_id(), device: self.secrets.id() }
    }
}
