//! The network's operator, who signs directories and the credential.

use std::sync::Arc;

use hoska_relay::Topology;
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId};
use rand::rngs::StdRng;

pub struct Operator {
    /// The next directory. Relays learn it from [`Self::sign_directory`].
    pub directory: Directory,
    key: SigningKey,
    credential: Credential,
    /// The public key of the credential, which all devices share.
    pub client_key: PublicKey,
}

impl Operator {
    pub fn new(rng: &mut StdRng) -> Self {
        let key = SigningKey::generate(rng);
        let credential = Credential::issue(&key, SigningKey::generate(rng));
        let directory = Directory::default();
        Self { directory, key, client_key: credential.key.public_key(), credential }
    }

    pub fn add_relay(&mut self, id: RelayId) {
        let (address, zone) = Default::default();
        self.directory.relays.push(RelayEntry { id, address, zone, is_draining: false });
    }

    /// Returns whether the directory lists `id` as a relay that is not draining.
    pub fn is_in_service(&self, id: RelayId) -> bool {
        self.directory.find_relay(&id).is_some_and(|entry| !entry.is_draining)
    }

    /// Signs the directory as a new version.
    pub fn sign_directory(&mut self) -> Arc<Topology> {
        self.directory.version += 1;
        let topology = Topology::new(self.key.public_key(), self.directory.clone().sign(&self.key));
        Arc::new(topology.expect("the operator has just signed the directory"))
    }

    pub fn build_network_file(&self) -> Network {
        Network {
            format_version: NETWORK_FORMAT_VERSION,
            operator_key: self.key.public_key(),
            directory: self.directory.clone().sign(&self.key),
            credential: self.credential.clone(),
        }
    }
}
