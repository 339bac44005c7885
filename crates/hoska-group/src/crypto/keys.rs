//! A key event's secret, the two keys that it derives, and their commitments.

use std::fmt;

use hoska_wire::{Header, Seal};
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::agreement::AgreementPair;
use super::derive_hash;

macro_rules! define_key {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
        pub struct $name(#[serde(with = "hoska_wire::id")] [u8; 32]);

        impl $name {
            /// Restores a key from [`Self::as_bytes`].
            pub fn from_bytes(bytes: [u8; 32]) -> Self {
                Self(bytes)
            }

            /// Returns the secret bytes, for the device's store.
            pub fn as_bytes(&self) -> &[u8; 32] {
                &self.0
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                subtle::ConstantTimeEq::ct_eq(&self.0[..], &other.0[..]).into()
            }
        }

        impl Eq for $name {}

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}(redacted)", stringify!($name))
            }
        }
    };
}

define_key!(
    /// The random value of one key event. It derives both keys and all wraps of that event.
    Secret
);
define_key!(
    /// Decrypts the messages under one key event.
    ContentKey
);
define_key!(
    /// Decrypts one create or key event and the membership events under it, and no message.
    ControlKey
);

impl Secret {
    /// Derives the content key.
    pub fn derive_content_key(&self) -> ContentKey {
        ContentKey(derive_hash("hoska v1 content key", &[&self.0]))
    }

    /// Derives the control key.
    pub fn derive_control_key(&self) -> ControlKey {
        ControlKey(derive_hash("hoska v1 control key", &[&self.0]))
    }

    /// Returns true if this is the secret of the key event with `header`.
    pub fn matches(&self, header: &Header) -> bool {
        matches!(&header.seal, Seal::Key(key)
            if self.derive_control_key().matches(header)
                && self.derive_content_key().matches(header)
                && self.derive_ephemeral_pair().public_key == key.ephemeral_key)
    }

    pub(crate) fn derive_ephemeral_pair(&self) -> AgreementPair {
        AgreementPair::from_seed(&Zeroizing::new(derive_hash("hoska v1 ephemeral key", &[&self.0])))
    }
}

impl ContentKey {
    /// Returns true if this is the content key of the key event with `header`.
    pub fn matches(&self, header: &Header) -> bool {
        matches!(&header.seal, Seal::Key(key) if key.content_commitment == self.commit_to(header))
    }

    pub(crate) fn commit_to(&self, header: &Header) -> [u8; 32] {
        compute_commitment("hoska v1 content commitment", &self.0, header)
    }
}

impl ControlKey {
    /// Returns true if this is the control key of the create or key event with `header`.
    pub fn matches(&self, header: &Header) -> bool {
        match &header.seal {
            Seal::Root { control_commitment } => *control_commitment == self.commit_to(header),
            Seal::Key(key) => key.control_commitment == self.commit_to(header),
            Seal::Member { .. } | Seal::Membership { .. } | Seal::Inbox { .. } => false,
        }
    }

    pub(crate) fn commit_to(&self, header: &Header) -> [u8; 32] {
        compute_commitment("hoska v1 control commitment", &self.0, header)
    }
}

/// Binds `key` to the event's position in its group. Otherwise a joiner could copy an old key's
/// commitments and wraps into a new key event, and then be entitled to request the old secret.
fn compute_commitment(context: &str, key: &[u8; 32], header: &Header) -> [u8; 32] {
    let mut parts: Vec<&[u8]> = vec![key, &header.topic.0, &header.nonce];
    parts.extend(header.dependencies.iter().map(|id| &id.0[..]));
    derive_hash(context, &parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debug_output_is_redacted() {
        let secret = Secret::from_bytes([7; 32]);
        let keys = (&secret, secret.derive_content_key(), secret.derive_control_key());
        assert_eq!(
            format!("{keys:?}"),
            "(Secret(redacted), ContentKey(redacted), ControlKey(redacted))"
        );
    }
}
