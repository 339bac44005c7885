//! Finds other devices on the local network with multicast DNS (RFC 6762 and RFC 6763).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{SocketAddr, SocketAddrV4};
use std::task::{Context, Poll};

use mdns_sd::{IfKind, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::sync::mpsc;

use hoska_sync::lan::Peers;

const SERVICE_TYPE: &str = "_hoska._tcp.local.";
/// Bounds the memory that unauthenticated announcements take. [`Peers`] bounds their dials.
const MAX_SERVICE_COUNT: usize = 1024;
/// From this many expired services on, each new one displaces the oldest of them.
const EXPIRED_SERVICE_COUNT: usize = 32;
const EVENT_QUEUE_LENGTH: usize = 32;
const MAX_ADDRESSES_PER_SERVICE: usize = 2;

/// Announces this device under a random name, and dials the devices whose names sort after it, so
/// that a pair has one connection.
pub(super) struct Discovery {
    daemon: ServiceDaemon,
    own_name: String,
    events: mpsc::Receiver<ServiceEvent>,
    services: Services,
}

impl Discovery {
    /// Call it inside the writer's runtime.
    pub fn start(listen_address: SocketAddr) -> mdns_sd::Result<Self> {
        let name = format!("{:016x}", rand::random::<u64>());
        let host = format!("{name}.local.");
        let service =
            ServiceInfo::new(SERVICE_TYPE, &name, &host, (), listen_address.port(), None)?;
        let (sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let own_name = service.get_fullname().to_owned();
        let discovery =
            Self { daemon: ServiceDaemon::new()?, own_name, events, services: Services::default() };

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

    /// Makes `peers` dial the devices that have appeared.
    pub fn poll_events(&mut self, context: &mut Context<'_>, peers: &mut Peers) {
        while let Poll::Ready(Some(event)) = self.events.poll_recv(context) {
            match event {
                ServiceEvent::ServiceResolved(service) if service.fullname > self.own_name => {
                    let mut hosts: Vec<_> = service.get_addresses_v4().into_iter().collect();
                    hosts.sort();
                    let addresses = hosts.into_iter().take(MAX_ADDRESSES_PER_SERVICE);
                    let addresses =
                        addresses.map(|host| SocketAddrV4::new(host, service.port).to_string());
                    let (name, addresses) = (service.fullname.clone(), Vec::from_iter(addresses));
                    if !addresses.is_empty() {
                        self.update_services(peers, |it| it.insert_service(name, addresses));
                    }
                }
                ServiceEvent::ServiceRemoved(_, name) => self.services.expire_service(name),
                _ => {}
            }
        }
    }

    fn update_services(&mut self, peers: &mut Peers, update: impl FnOnce(&mut Services)) {
        let old_addresses = self.services.list_addresses();
        update(&mut self.services);
        let addresses = self.services.list_addresses();
        old_addresses.difference(&addresses).for_each(|address| peers.remove_address(address));
        addresses.into_iter().for_each(|address| peers.add_address(address));
    }
}

/// The services that are dialed. Records expire during an outage, and nothing announces them when
/// it ends, so an expired service stays until a new one needs its entry.
#[derive(Default)]
struct Services {
    /// Two names can have the same address, as after a restart.
    addresses: BTreeMap<String, Vec<String>>,
    /// Oldest first.
    expired_names: VecDeque<String>,
}

impl Services {
    fn insert_service(&mut self, name: String, addresses: Vec<String>) {
        self.expired_names.retain(|other| *other != name);
        let is_full = self.addresses.len() == MAX_SERVICE_COUNT
            || self.expired_names.len() >= EXPIRED_SERVICE_COUNT;
        if is_full && !self.addresses.contains_key(&name) {
            let Some(oldest) = self.expired_names.pop_front() else { return };
            self.addresses.remove(&oldest);
        }
        self.addresses.insert(name, addresses);
    }

    fn expire_service(&mut self, name: String) {
        if self.addresses.contains_key(&name) && !self.expired_names.contains(&name) {
            self.expired_names.push_back(name);
        }
    }

    fn list_addresses(&self) -> BTreeSet<String> {
        self.addresses.values().flatten().cloned().collect()
    }
}

impl Drop for Discovery {
    fn drop(&mut self) {
        if let Err(error) = self.daemon.shutdown() {
            tracing::warn!(%error, "cannot stop the mDNS thread");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_is_dialed_until_new_services_displace_all_of_its_names() {
        let (mut services, address) = (Services::default(), "192.0.2.1:7450".to_owned());
        for name in ["before restart", "after restart"] {
            services.insert_service(name.to_owned(), vec![address.clone()]);
            services.expire_service(name.to_owned());
        }
        for index in 0..=MAX_SERVICE_COUNT {
            assert_eq!(services.list_addresses().contains(&address), index < MAX_SERVICE_COUNT);
            services.insert_service(index.to_string(), vec![format!("192.0.2.2:{index}")]);
        }
        assert_eq!(services.list_addresses().len(), MAX_SERVICE_COUNT);
    }
}
