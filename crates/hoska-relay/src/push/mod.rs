//! Wakes closed apps with a Web Push that has no content. `docs/websockets-and-push.md` has the rules.
//!
//! A device registers at its edge and its standby, and an open app registers again after each event
//! that it gets. An event that no registration follows therefore needs a push, whether the app is
//! closed, frozen or cut off.

mod registry;
mod request;
mod services;

use hoska_wire::Topic;
use hoska_wire::credential::Authorization;
use hoska_wire::frame::Refusal;
use hoska_wire::push::{MAX_ENDPOINT_LENGTH, PushSubscription};
use hoska_wire::signature::PublicKey;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

pub(crate) use self::registry::{RegistrationId, Registry};
pub(crate) use self::request::{PushKeys, PushSender};
pub use self::services::PushService;
use crate::message::Client;

const MAX_TOPIC_COUNT: usize = 4096;
const PUBLIC_KEY_LENGTH: usize = 65;
/// The registrations that may wait in the queue.
pub(crate) const MAX_QUEUED_REGISTRATIONS: usize = 1024;

/// A message from a shard.
pub(crate) enum PushInput {
    Register(Client, Box<Registration>, OwnedSemaphorePermit),
    Event(Topic, Urgency),
}

/// All that a push says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Urgency {
    Normal,
    High,
}

/// The contents of a file in `data_dir/push`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub format_version: u32,
    pub credential: PublicKey,
    /// The revocation of any of them ends the registration.
    pub revocation_ids: Vec<PublicKey>,
    pub subscription: PushSubscription,
    /// Sorted.
    pub topics: Vec<Topic>,
    /// The day of the latest registration, counted from 1970.
    pub day: u64,
}

impl Registration {
    pub const FORMAT_VERSION: u32 = 1;

    pub fn new(
        authorization: &Authorization,
        subscription: PushSubscription,
        topics: impl ExactSizeIterator<Item = Topic>,
    ) -> Result<Self, Refusal> {
        for (name, length, limit) in [
            ("topic list", topics.len(), MAX_TOPIC_COUNT),
            ("endpoint", subscription.endpoint.len(), MAX_ENDPOINT_LENGTH),
            ("public key", subscription.public_key.len(), PUBLIC_KEY_LENGTH),
        ] {
            if length > limit {
                let reason = format!("a push subscription's {name} has length {length}");
                return Err(Refusal::Invalid(format!("{reason}; the limit is {limit}")));
            }
        }
        let mut topics = Vec::from_iter(topics);
        topics.sort_unstable();
        topics.dedup();
        let (credential, revocation_ids) =
            (authorization.account, authorization.revocation_ids.clone());
        Ok(Self {
            format_version: Self::FORMAT_VERSION,
            credential,
            revocation_ids,
            subscription,
            topics,
            day: 0,
        })
    }

    /// Includes the credential, so that no other can replace the registration.
    pub fn get_id(&self) -> RegistrationId {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.credential.0).update(self.subscription.endpoint.as_bytes());
        RegistrationId(hasher.finalize().into())
    }
}
