//! The credentials and addresses of a run's network.

use hoska_wire::signature::SigningKey;
use hoska_wire::{Credential, Network};

/// How devices reach the relays of all nodes.
pub struct NetworkAccess {
    /// The network file of each region.
    pub networks: Vec<Network>,
    /// `None` if the relays have proxies, which know only the regions' credentials.
    pub operator_key: Option<SigningKey>,
    /// By the index of the relay, including those that the timeline adds.
    pub addresses: Vec<String>,
}

impl NetworkAccess {
    /// Returns the network file for one user or light client. Relays keep quotas by credential.
    pub fn issue_network(&self, region: u32) -> Network {
        let mut network = self.networks[region as usize].clone();
        if let Some(operator_key) = &self.operator_key {
            let key = SigningKey::generate(&mut rand::rng());
            network.credential = Credential::issue(operator_key, key);
        }
        network
    }
}
