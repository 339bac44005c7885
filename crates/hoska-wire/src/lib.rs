//! Everything that devices and relays must agree on, and nothing that can decrypt an event.
//!
//! `docs/protocol.md` specifies the event format and `docs/sync.md` the frames.

pub mod address;
pub mod codec;
pub mod coverage;
pub mod credential;
pub mod digest;
pub mod directory;
pub mod directory_transfer;
pub mod envelope;
pub mod expiry;
pub mod fragment;
pub mod frame;
mod front_coding;
pub mod id;
pub mod lease;
pub mod network;
pub mod placement;
pub mod push;
pub mod query;
mod receipt;
pub mod reconcile;
pub mod signature;

/// AWS-LC, or *ring* in a browser, where AWS-LC does not build. Use only what both have.
#[cfg(not(target_family = "wasm"))]
pub use aws_lc_rs as crypto_backend;
#[cfg(target_family = "wasm")]
pub use ring as crypto_backend;

pub use credential::Credential;
pub use digest::{Digest, Fingerprint};
pub use directory::{Directory, RelayEntry, RelayId, SignedDirectory};
pub use envelope::{Class, Envelope, EnvelopeError, Epoch, Header, KeySeal, Seal, Wrap};
pub use id::{EventId, KeyPrefix, ShortId, Topic, WrapHint};
pub use network::Network;
