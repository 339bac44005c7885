//! The network's operator, who signs directories and credentials.

use std::sync::Arc;

use hoska_relay::Topology;
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub struct Operator {
    /// The next directory. Relays learn it from [`Self::sign_directory`].
    pub directory: Directory,
    last_signed: Directory,
    key: SigningKey,
    /// Separate from the world's generator, so that issuing a credential shifts no other draw.
    rng: StdRng,
    /// The public key of each device's credential.
    pub client_keys: Vec<PublicKey>,
}

impl Operator {
    pub fn new(rng: &mut StdRng) -> Self {
        let key = SigningKey::generate(rng);
        Self {
            directory: Directory::default(),
            last_signed: Directory::default(),
            key,
            rng: StdRng::from_rng(rng),
            client_keys: Vec::new(),
        }
    }

    pub fn add_relay(&mut self, id: RelayId, zone_index: usize) {
        // Relays without a zone are in one zone.
        let zone = if zone_index == 0 { String::new() } else { zone_index.to_string() };
        let address = String::new();
        self.directory.relays.push(RelayEntry {
            id,
            address,
            zone,
            is_draining: false,
            websocket_url: None,
        });
    }

    /// Returns whether the directory lists `id` as a relay that is not draining.
    pub fn is_in_service(&self, id: RelayId) -> bool {
        self.directory.find_relay(&id).is_some_and(|entry| !entry.is_draining)
    }

    pub fn count_relays_in_service(&self) -> usize {
        self.directory.relays.iter().filter(|entry| !entry.is_draining).count()
    }

    /// Signs the directory as a new version.
    pub fn sign_directory(&mut self) -> Arc<Topology> {
        self.directory = self.last_signed.build_successor(self.directory.clone());
        self.last_signed = self.directory.clone();
        let topology = Topology::new(self.key.public_key(), self.directory.clone().sign(&self.key));
        Arc::new(topology.expect("the operator has just signed the directory"))
    }

    /// Issues the credential of the next device.
    pub fn issue_network_file(&mut self) -> Network {
        let credential = Credential::issue(&self.key, SigningKey::generate(&mut self.rng));
        self.client_keys.push(credential.key.public_key());
        Network {
            format_version: NETWORK_FORMAT_VERSION,
            operator_key: self.key.public_key(),
            directory: self.directory.clone().sign(&self.key),
            credential,
        }
    }
}
