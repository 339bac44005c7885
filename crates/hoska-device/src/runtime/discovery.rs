//! Finds other devices on the local network with multicast DNS (RFC 6762 and RFC 6763).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use mdns_sd::{IfKind, Receiver, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::sync::mpsc;

use hoska_core::{DeviceCore, Input};

const SERVICE_TYPE: &str = "_hoska._tcp.local.";
/// Bounds the memory that unauthenticated announcements take. The core bounds their dials.
const MAX_SERVICE_COUNT: usize = 1024;
/// From this many expired services on, each new one displaces the oldest of them.
const EXPIRED_SERVICE_COUNT: usize = 32;
/// The interval between the first two queries of RFC 6762, section 5.2.
const RESUBSCRIPTION_DELAY: Duration = Duration::from_secs(1);
const MAX_ADDRESSES_PER_SERVICE: usize = 2;

/// Announces this device under a random name, and dials the devices whose names sort after it, so
/// that a pair has one connection.
pub(super) struct Discovery {
    daemon: ServiceDaemon,
    services: Arc<Mutex<Services>>,
    /// Signals that `services` may have other addresses.
    changes: mpsc::Receiver<()>,
    /// Those that the core has been given.
    addresses: BTreeSet<String>,
}

impl Discovery {
    pub fn start(listen_address: SocketAddr) -> mdns_sd::Result<Self> {
        let name = format!("{:016x}", rand::random::<u64>());
        let host = format!("{name}.local.");
        let service =
            ServiceInfo::new(SERVICE_TYPE, &name, &host, (), listen_address.port(), None)?;
        let ((sender, changes), (services, addresses)) = (mpsc::channel(1), Default::default());
        let own_name = service.get_fullname().to_owned();
        let discovery = Self { daemon: ServiceDaemon::new()?, services, changes, addresses };

        let daemon = &discovery.daemon;
        // Link-local IPv6 addresses need a scope, which `host:port` cannot carry.
        daemon.disable_interface(vec![IfKind::IPv6, IfKind::LoopbackV4])?;
        if !listen_address.ip().is_unspecified() {
            daemon.disable_interface(IfKind::All)?;
            daemon.enable_interface(IfKind::Addr(listen_address.ip()))?;
        }
        daemon.register(service.enable_addr_auto())?;
        let (daemon, services) = (daemon.clone(), discovery.services.clone());
        let browser = Browser { daemon, own_name, services, changes: sender };
        let events = browser.daemon.browse(SERVICE_TYPE)?;
        let builder = std::thread::Builder::new().name("hoska-discovery".into());
        let thread = builder.spawn(move || browser.follow_services(events));
        thread.map_err(|error| mdns_sd::Error::Msg(error.to_string()))?;
        Ok(discovery)
    }

    /// Makes `core` dial the devices that have appeared.
    pub fn poll_events(&mut self, context: &mut Context<'_>, core: &mut DeviceCore) {
        while let Poll::Ready(Some(())) = self.changes.poll_recv(context) {
            let addresses = lock_services(&self.services).list_addresses();
            let removed =
                self.addresses.difference(&addresses).map(|it| Input::PeerAddressRemoved(it));
            let added = addresses.iter().map(|it| Input::PeerAddressAdded(it));
            removed.chain(added).for_each(|input| core.handle_input(input));
            self.addresses = addresses;
        }
    }
}

/// Reads the daemon's events on its own thread. The daemon ends a subscription that has 1,000 unread
/// events, and the writer can be blocked for seconds.
struct Browser {
    daemon: ServiceDaemon,
    own_name: String,
    services: Arc<Mutex<Services>>,
    changes: mpsc::Sender<()>,
}

impl Browser {
    /// Subscribes again whenever `events` ends, until the [`Discovery`] is dropped.
    fn follow_services(self, mut events: Receiver<ServiceEvent>) {
        loop {
            events.iter().for_each(|event| self.handle_event(event));
            std::thread::sleep(RESUBSCRIPTION_DELAY);
            if self.changes.is_closed() {
                return;
            }
            // Removals may have been lost. A new subscription starts with the cached services.
            lock_services(&self.services).expire_all_services();
            match self.daemon.browse(SERVICE_TYPE) {
                Ok(new_events) => events = new_events,
                Err(mdns_sd::Error::Again) => {}
                Err(error) => return tracing::error!(%error, "mDNS discovery has stopped"),
            }
        }
    }

    fn handle_event(&self, event: ServiceEvent) {
        match event {
            ServiceEvent::ServiceResolved(service) if service.fullname > self.own_name => {
                let mut hosts: Vec<_> = service.get_addresses_v4().into_iter().collect();
                hosts.sort();
                let hosts = hosts.into_iter().take(MAX_ADDRESSES_PER_SERVICE);
                let addresses = hosts.map(|host| SocketAddrV4::new(host, service.port).to_string());
                let addresses = Vec::from_iter(addresses);
                if !addresses.is_empty() {
                    lock_services(&self.services).insert_service(service.fullname, addresses);
                    // A full channel has a notification already.
                    let _ = self.changes.try_send(());
                }
            }
            ServiceEvent::ServiceRemoved(_, name) => {
                lock_services(&self.services).expire_service(name)
            }
            _ => {}
        }
    }
}

fn lock_services(services: &Mutex<Services>) -> MutexGuard<'_, Services> {
    services.lock().unwrap_or_else(PoisonError::into_inner)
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

    fn expire_all_services(&mut self) {
        Vec::from_iter(self.addresses.keys().cloned())
            .into_iter()
            .for_each(|it| self.expire_service(it));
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
