//! The reference model: a second implementation of the event format and the membership rules.
//!
//! It imports nothing from the product. It knows every device's seed, decrypts each event when its
//! author commits it, and evaluates the rules by their definitions, without regard to cost.

mod adversary;
mod body;
mod control;
mod crypto;
mod cutoffs;
mod entitlement;
mod envelope;
mod history;
mod membership;
mod objections;
mod permission;
mod proof;
mod readmission;
mod user_log;

use std::fmt;

pub use adversary::Adversary;
pub use body::{Message, Notice, NoticeItem, SharedKey};
pub use crypto::DeviceKey;
pub use history::{Body, Control, Event, EventSet, History};
pub use membership::View;
use serde::{Deserialize, Serialize};
pub use user_log::Log;

/// Identifies an event, topic, user, device or log entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub [u8; 32]);

/// One device of one user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Author {
    pub user: Id,
    pub device: Id,
}

/// Prints four bytes of key prefix and two more, which tell the events of one run apart.
impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..6].iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}
