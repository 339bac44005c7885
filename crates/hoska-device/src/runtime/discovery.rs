//! Finds other devices on the local network with multicast DNS (RFC 6762 and RFC 6763).

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::task::{Context, Poll};

use mdns_sd::{IfKind, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::sync::mpsc;

use crate::sync::lan::Peers;

const SERVICE_TYPE: &str = "_hoska._tcp.local.";
/// Announcements are unauthenticated, so they may cause only this many dials.
const MAX_SERVICE_COUNT: usize = 32;
const MAX_ADDRESSES_PER_SERVICE: usize = 2;

/// Announces this device under a random name, and dials the devices whose names sort after it, so
/// that a pair has one connection.
pub(super) struct Discovery {
    daemon: ServiceDaemon,
    own_name: String,
    events: mpsc::Receiver<ServiceEvent>,
    /// The addresses that are dialed, by service name.
    services: BTreeMap<String, Vec<String>>,
}

impl Discovery {
    /// Call it inside the writer's runtime.
    pub fn start(listen_address: SocketAddr) -> mdns_sd::Result<Self> {
        let name = format!("{:016x}", rand::random::<u64>());
        let host = format!("{name}.local.");
        let service =
            ServiceInfo::new(SERVICE_TYPE, &name, &host, (), listen_address.port(), None)?;
        let (sender, events) = mpsc::channel(MAX_SERVICE_COUNT);
        let own_name = service.get_fullname().to_owned();
        let discovery =
            Self { daemon: ServiceDaemon::new()?, own_name, events, services: BTreeMap::new() };

        let daemon = &discovery.daemon;
        // Link-local IPv6 addresses need a scope, which `host:port` cannot carry.
        daemon.disable_interface(vec![IfKind::IPv6, IfKind::LoopbackV4])?;
        if !listen_address.ip().is_unspecified() {
            daemon.disable_interface(IfKind::All)?;
            daemon.enable_interface(IfKind::Addr(listen_address.ip()))?;
        }
        daemon.register(service.enable_addr_auto())?;
        let receiver = daemon.browse(SERVICE_TYPE)?;
        tokio::spawn(async move {
            while let Ok(event) = receiver.recv_async().await
                && sender.send(event).await.is_ok()
            {}
        });
        Ok(discovery)
    }

    /// Makes `peers` dial the devices that have appeared, and stop dialing those that have gone.
    pub fn poll_events(&mut self, context: &mut Context<'_>, peers: &mut Peers) {
        while let Poll::Ready(Some(event)) = self.events.poll_recv(context) {
            match event {
                ServiceEvent::ServiceResolved(service) if service.fullname > self.own_name => {
                    let mut hosts: Vec<_> = service.get_addresses_v4().into_iter().collect();
                    hosts.sort();
                    let addresses = hosts.into_iter().take(MAX_ADDRESSES_PER_SERVICE);
                    let addresses =
                        addresses.map(|host| SocketAddrV4::new(host, service.port).to_string());
                    self.replace_addresses(service.fullname.clone(), addresses.collect(), peers);
                }
                ServiceEvent::ServiceRemoved(_, name) => {
                    self.replace_addresses(name, Vec::new(), peers)
                }
                _ => {}
            }
        }
    }

    fn replace_addresses(&mut self, name: String, addresses: Vec<String>, peers: &mut Peers) {
        for old in self.services.remove(&name).iter().flatten().filter(|it| !addresses.contains(it))
        {
            peers.remove_address(old);
        }
        if !addresses.is_empty() && self.services.len() < MAX_SERVICE_COUNT {
            addresses.iter().for_each(|address| peers.add_address(address.clone()));
            self.services.insert(name, addresses);
        }
    }
}

impl Drop for Discovery {
    fn drop(&mut self) {
        if let Err(error) = self.daemon.shutdown() {
            tracing::warn!(%error, "cannot stop the mDNS thread");
        }
    }
}
