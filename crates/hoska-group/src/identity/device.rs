//! A device's keys, and the identifiers that derive from them.

use std::fmt;
use std::sync::Arc;

use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Topic, WrapHint, define_id};
use rand::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use super::LinkRequest;
use crate::crypto::agreement::AgreementPair;
use crate::crypto::{derive_hash, derive_prefix, generate_bytes};

define_id!(
    /// The hash of a device's public keys.
    DeviceId,
    32
);
define_id!(
    /// An X25519 public key.
    AgreementKey,
    32
);
define_id!(
    /// Proves that the sender of a link notice has seen the device's [`LinkRequest`].
    LinkToken,
    16
);

/// A device's public keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceKeys {
    /// Verifies the device's events.
    pub signing_key: PublicKey,
    /// Receives wraps and inbox notices.
    pub agreement_key: AgreementKey,
}

/// A device's private keys. They serialize as one seed, and `Debug` prints only the ID.
#[derive(Clone)]
pub struct DeviceSecrets(Arc<ExpandedSecrets>);

struct ExpandedSecrets {
    seed: Zeroizing<[u8; 32]>,
    signing_key: SigningKey,
    agreement_pair: AgreementPair,
    public_keys: DeviceKeys,
    id: DeviceId,
}

impl DeviceId {
    /// Returns the topic of the notices for this device.
    pub fn derive_inbox_topic(&self) -> Topic {
        hoska_wire::credential::derive_inbox_topic(&self.0)
    }

    /// Returns the hint of this device's wraps in `group`. It differs between groups, so stored
    /// key events do not reveal which groups share a device.
    pub fn derive_wrap_hint(&self, group: Topic) -> WrapHint {
        WrapHint(derive_prefix("hoska v1 wrap hint", &[&self.0, &group.0]))
    }
}

impl DeviceKeys {
    /// Computes the device ID.
    pub fn derive_id(&self) -> DeviceId {
        DeviceId(derive_hash("hoska v1 device id", &[&self.signing_key.0, &self.agreement_key.0]))
    }
}

impl DeviceSecrets {
    /// Generates the keys of a new device.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::from_seed(&Zeroizing::new(generate_bytes(rng)))
    }

    /// Restores the keys from [`Self::seed`].
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive_seed = |context| Zeroizing::new(derive_hash(context, &[seed]));
        let signing_key = SigningKey::from_seed(&derive_seed("hoska v1 device signing key"));
        let agreement_pair =
            AgreementPair::from_seed(&derive_seed("hoska v1 device agreement key"));
        let public_keys = DeviceKeys {
            signing_key: signing_key.public_key(),
            agreement_key: AgreementKey(agreement_pair.public_key),
        };
        let (seed, id) = (Zeroizing::new(*seed), public_keys.derive_id());
        Self(Arc::new(ExpandedSecrets { seed, signing_key, agreement_pair, public_keys, id }))
    }

    /// Returns the secret from which all keys derive, for the device's store.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    /// Returns the device ID.
    pub fn id(&self) -> DeviceId {
        self.0.id
    }

    /// Returns the public keys.
    pub fn public_keys(&self) -> DeviceKeys {
        self.0.public_keys
    }

    /// Returns the key that signs this device's events.
    pub fn signing_key(&self) -> &SigningKey {
        &self.0.signing_key
    }

    /// Returns what another device needs to link this one. It is the same on every call.
    pub fn to_link_request(&self) -> LinkRequest {
        let token = LinkToken(derive_prefix("hoska v1 link token", &[self.seed()]));
        LinkRequest { keys: self.public_keys(), token, user: None }
    }

    /// Returns a nonce or secret for the event that `context` and `body` determine. If `rng`
    /// repeats, as in two copies of a virtual machine, different events still get different values.
    pub(crate) fn generate_hedged<const N: usize>(
        &self,
        context: &[u8],
        body: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> [u8; N] {
        let random = Zeroizing::new(generate_bytes::<32>(rng));
        let length = (context.len() as u64).to_le_bytes();
        derive_prefix("hoska v1 hedged random", &[self.seed(), &*random, &length, context, body])
    }

    pub(crate) fn agreement_pair(&self) -> &AgreementPair {
        &self.0.agreement_pair
    }
}

impl fmt::Debug for DeviceSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("DeviceSecrets").field(&self.id()).finish()
    }
}

impl Serialize for DeviceSecrets {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hoska_wire::id::serialize(self.seed(), serializer)
    }
}

impl<'de> Deserialize<'de> for DeviceSecrets {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_seed(&Zeroizing::new(hoska_wire::id::deserialize(deserializer)?)))
    }
}
