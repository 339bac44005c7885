//! Assigns users and relays to nodes.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};

use super::hub::{self, Hub, NodeIndex};
use crate::relay::{find_free_addresses, get_loopback_ip};
use crate::scenario::{Action, Scenario, TimelineEntry};
use crate::schedule::UserIndex;

/// The options that place one node in a run on several machines.
#[derive(Clone, Debug, clap::Args)]
pub struct Placement {
    /// This node's index, from 0
    #[arg(long, default_value_t = 0)]
    pub node_index: usize,
    /// The number of nodes
    #[arg(long, default_value_t = 1)]
    pub node_count: usize,
    /// How many of the last nodes run the relays and no devices. With 0, node 0 runs the relays
    #[arg(long, default_value_t = 0)]
    pub relay_node_count: usize,
    /// The host name of node 0
    #[arg(long, requires = "host")]
    pub coordinator: Option<String>,
    /// The host name by which other nodes reach this one
    #[arg(long, requires = "coordinator")]
    pub host: Option<String>,
    /// The port of node 0. Each relay uses two of the ports that follow it
    #[arg(long, default_value_t = 7400)]
    pub port: u16,
}

/// A validated [`Placement`].
pub struct Layout {
    pub index: NodeIndex,
    pub node_count: usize,
    /// The first this many nodes run devices.
    shard_count: usize,
    /// The coordinator's and this node's host names. Without them, everything is on loopback.
    hosts: Option<(String, String)>,
    port: u16,
}

/// The sockets of one relay or NATS server.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct ServerAddress {
    pub host: String,
    pub listen_address: SocketAddr,
    /// Where a relay listens behind its proxy or serves metrics, or a NATS server accepts routes.
    pub second_port: u16,
}

impl TryFrom<Placement> for Layout {
    type Error = anyhow::Error;

    fn try_from(placement: Placement) -> Result<Self> {
        let Placement { node_index: index, node_count, relay_node_count, port, .. } = placement;
        let hosts = placement.coordinator.zip(placement.host);
        ensure!(index < node_count, "--node-index {index} is not below --node-count {node_count}");
        ensure!(relay_node_count < node_count, "--relay-node-count leaves no node for devices");
        ensure!(node_count == 1 || hosts.is_some(), "several nodes need --coordinator and --host");
        Ok(Self { index, node_count, shard_count: node_count - relay_node_count, hosts, port })
    }
}

impl Layout {
    /// Returns the layout of a run on this machine alone.
    pub fn build_local() -> Self {
        Self { index: 0, node_count: 1, shard_count: 1, hosts: None, port: 0 }
    }

    /// Fails if `scenario` cannot run on these nodes.
    pub fn check_scenario(&self, scenario: &Scenario) -> Result<()> {
        ensure!(scenario.packets.is_none() || self.node_count == 1, "packets needs --node-count 1");
        let is_external = |entry: &TimelineEntry| {
            matches!(entry.action, Action::Partition { external: true, .. })
        };
        let counts = [self.shard_count, self.node_count - self.shard_count];
        let region_count = scenario.population.regions as usize;
        ensure!(
            !scenario.timeline.iter().any(is_external)
                || counts.iter().all(|&count| count > 0 && count.is_multiple_of(region_count)),
            "an external partition needs device and relay node counts that are multiples of \
             population.regions ({region_count}); they are {counts:?}"
        );
        Ok(())
    }

    /// Returns what must be equal on all nodes.
    pub fn get_shape(&self) -> (usize, usize) {
        (self.node_count, self.shard_count)
    }

    pub fn get_user_node(&self, user: UserIndex) -> NodeIndex {
        user as usize % self.shard_count
    }

    pub fn is_local_user(&self, user: UserIndex) -> bool {
        self.get_user_node(user) == self.index
    }

    pub fn get_relay_node(&self, relay: usize) -> NodeIndex {
        let offset = relay.checked_rem(self.node_count - self.shard_count);
        offset.map_or(0, |offset| self.shard_count + offset)
    }

    pub fn list_local_relays(&self, relay_count: usize) -> Vec<usize> {
        (0..relay_count).filter(|&relay| self.get_relay_node(relay) == self.index).collect()
    }

    /// Connects to the hub, after starting it on node 0. There it also returns the server's task.
    pub async fn connect_to_hub(&self) -> Result<(Hub, Option<tokio::task::JoinHandle<()>>)> {
        if let Some((coordinator, _)) = self.hosts.as_ref().filter(|_| self.index > 0) {
            let address = format!("{coordinator}:{}", self.port);
            return Ok((Hub::connect(&address, self.index).await?, None));
        }
        let port = if self.hosts.is_some() { self.port } else { 0 };
        let listen_address = (self.get_listen_ip(), port).into();
        let (mut address, server) = hub::start_server(listen_address, self.node_count).await?;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Ok((Hub::connect(&address.to_string(), 0).await?, Some(server)))
    }

    /// Returns the addresses of all `count` servers, of which each node chooses its own.
    pub async fn gather_addresses(
        &self,
        hub: &mut Hub,
        count: usize,
    ) -> Result<Vec<ServerAddress>> {
        let relays = self.list_local_relays(count);
        let (host, ports): (_, Vec<u16>) = match &self.hosts {
            Some((_, host)) => {
                let get_port = |offset| u16::try_from(usize::from(self.port) + offset).ok();
                let offsets = relays.iter().flat_map(|relay| [2 * relay + 1, 2 * relay + 2]);
                let ports = offsets.map(get_port).collect::<Option<_>>();
                (host.clone(), ports.context("--port leaves too few ports for the relays")?)
            }
            None => {
                let addresses = find_free_addresses(2 * relays.len())?;
                (get_loopback_ip().to_string(), addresses.iter().map(SocketAddr::port).collect())
            }
        };
        let local =
            relays.into_iter().zip(ports.as_chunks().0).map(|(relay, &[port, second_port])| {
                let listen_address = (self.get_listen_ip(), port).into();
                (None, (relay, ServerAddress { host: host.clone(), listen_address, second_port }))
            });
        let mut addresses = hub.exchange(local).await?;
        addresses.sort_by_key(|(relay, _)| *relay);
        Ok(addresses.into_iter().map(|(_, address)| address).collect())
    }

    /// Returns this node's UDP address and its host name, in a run on several machines.
    pub fn get_echo_address(&self) -> Option<(SocketAddr, &str)> {
        let port = self.port.wrapping_add(self.index as u16);
        self.hosts.as_ref().map(|(_, host)| ((self.get_listen_ip(), port).into(), host.as_str()))
    }

    fn get_listen_ip(&self) -> Ipv4Addr {
        let host = self.hosts.as_ref().map(|(_, host)| host.parse::<Ipv4Addr>());
        match host {
            None => get_loopback_ip(),
            Some(Ok(ip)) if ip.is_loopback() => ip,
            Some(_) => Ipv4Addr::UNSPECIFIED,
        }
    }
}

impl ServerAddress {
    pub fn format_public_address(&self) -> String {
        format!("{}:{}", self.host, self.listen_address.port())
    }
}
