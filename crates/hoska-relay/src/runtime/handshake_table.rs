//! The handshakes in progress, and which one gives way when there are too many.
//!
//! A connection needs no credential to start one. Closing only new connections would let idle ones
//! keep out every device and relay.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::Instant;

/// A handshake that has waited this long for its peer gives way to a new connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Ascends in the order of arrival.
pub(super) type HandshakeId = u64;

#[derive(Default)]
pub(super) struct HandshakeTable {
    entries: BTreeMap<HandshakeId, Entry>,
    by_source: BTreeMap<IpAddr, BTreeSet<HandshakeId>>,
    sources_by_count: BTreeSet<(usize, IpAddr)>,
    /// The handshakes that wait for their peers and not for this relay, with the start of the wait.
    waiting: BTreeSet<(Instant, HandshakeId)>,
}

struct Entry {
    source: IpAddr,
    waiting_since: Option<Instant>,
    task: AbortHandle,
}

/// One host usually has a whole IPv6 prefix.
fn to_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl HandshakeTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, id: HandshakeId, address: IpAddr, task: AbortHandle) {
        let source = to_source(address);
        self.entries.insert(id, Entry { source, waiting_since: None, task });
        self.change_source(source, |ids| ids.insert(id));
        self.set_waiting(id, true);
    }

    pub fn remove(&mut self, id: HandshakeId) -> Option<AbortHandle> {
        self.set_waiting(id, false);
        let Entry { source, task, .. } = self.entries.remove(&id)?;
        self.change_source(source, |ids| ids.remove(&id));
        Some(task)
    }

    /// Attributes a handshake to the `address` from which a proxy has forwarded it.
    pub fn set_source(&mut self, id: HandshakeId, address: IpAddr) {
        if let Some(task) = self.remove(id) {
            self.insert(id, address, task);
        }
    }

    pub fn set_waiting(&mut self, id: HandshakeId, is_waiting: bool) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let since = is_waiting.then(Instant::now);
        if let Some(previous) = std::mem::replace(&mut entry.waiting_since, since) {
            self.waiting.remove(&(previous, id));
        }
        self.waiting.extend(since.map(|since| (since, id)));
    }

    /// Ends an idle handshake, or the newest of a source that has far more than `address`. Returns
    /// false if there is none.
    pub fn evict_for(&mut self, address: IpAddr) -> bool {
        let idle = self.waiting.first().filter(|(since, _)| since.elapsed() >= IDLE_TIMEOUT);
        let own_count = self.by_source.get(&to_source(address)).map_or(0, BTreeSet::len);
        let largest = self.sources_by_count.last().filter(|(count, _)| *count > 2 * own_count + 1);
        let excess = largest.and_then(|(_, source)| self.by_source.get(source)?.last());
        let id = idle.map(|(_, id)| id).or(excess).copied();
        id.and_then(|id| self.remove(id)).map(|task| task.abort()).is_some()
    }

    fn change_source(
        &mut self,
        source: IpAddr,
        change: impl FnOnce(&mut BTreeSet<HandshakeId>) -> bool,
    ) {
        let ids = self.by_source.entry(source).or_default();
        self.sources_by_count.remove(&(ids.len(), source));
        change(ids);
        if ids.is_empty() {
            self.by_source.remove(&source);
        } else {
            self.sources_by_count.insert((ids.len(), source));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn flood_through_a_proxy_gives_way_to_others_behind_that_proxy() {
        let [proxy, flooding, other] = [1, 2, 3].map(|index| IpAddr::from([127, 0, 0, index]));
        let mut table = HandshakeTable::default();
        for (id, address) in (0..).zip([flooding, flooding, flooding, other]) {
            table.insert(id, proxy, tokio::spawn(std::future::pending::<()>()).abort_handle());
            table.set_source(id, address);
        }
        assert!(table.evict_for(proxy));
        assert!(table.entries.keys().eq(&[0, 1, 3]));
    }

    #[tokio::test(start_paused = true)]
    async fn idle_handshakes_and_those_of_a_flooding_source_give_way_and_queued_ones_do_not() {
        let [flooding, other] = [1, 2].map(|index| IpAddr::from([127, 0, 0, index]));
        let mut table = HandshakeTable::default();
        for id in 0..4 {
            table.insert(id, flooding, tokio::spawn(std::future::pending::<()>()).abort_handle());
            table.set_waiting(id, id == 1);
        }
        assert!(!table.evict_for(flooding) && table.evict_for(other));
        tokio::time::advance(IDLE_TIMEOUT).await;
        assert!(table.evict_for(flooding) && !table.evict_for(flooding));
        assert!(table.entries.keys().eq(&[0, 2]));
    }
}
