//! The stores of a network that release 0.2.0 has written, when each topic was on three relays.
//!
//! In `fixtures/network-v1`, nine relays have saved four groups. Relays 0 and 1 have then saved
//! further messages and a fifth group alone, and all were killed before any handover.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use hoska_relay::Limits;
use hoska_relay::files::read_key;
use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::placement::{PRIMARY_COUNT, REPLICA_COUNT};
use hoska_wire::{Class, Envelope, EventId};

use crate::cluster::{Cluster, RelayIndex};

const RELAY_COUNT: usize = 9;
const RECORD_HEADER_LENGTH: usize = 16;

/// Parses the events of a log, without the entries of archives, which repeat inbox events.
fn parse_events(mut log: Bytes) -> Vec<Envelope> {
    let mut events = Vec::new();
    while !log.is_empty() {
        let header = log.split_to(RECORD_HEADER_LENGTH);
        let length = u32::from_be_bytes(header[..4].try_into().unwrap());
        events.push(Envelope::parse(log.split_to(length as usize)).unwrap());
    }
    events.retain(|event| !event.topic().0.starts_with(b"hoska v1 archived invitations"));
    events
}

#[test]
fn every_event_of_an_earlier_release_reaches_its_replicas() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/network-v1");
    let mut events: BTreeMap<EventId, (Envelope, Vec<RelayIndex>)> = BTreeMap::new();
    let stores = Vec::from_iter((0..RELAY_COUNT).map(|index| {
        let log = std::fs::read(fixture.join(format!("{index}.log"))).unwrap();
        let storage = MemoryStorage::default();
        storage.append_log(&log).unwrap();
        for event in parse_events(log.into()) {
            events.entry(event.id()).or_insert((event, Vec::new())).1.push(index);
        }
        (read_key(&fixture.join(format!("{index}.key"))).unwrap(), storage)
    }));
    let mut cluster = Cluster::new(1);
    cluster.add_relays_with_stores(stores, Limits { min_free_bytes: 0, ..Limits::default() });
    cluster.wait_until("all relays are ready", |cluster| {
        let mut statuses = (0..RELAY_COUNT).map(|index| cluster.get_status(index));
        statuses.all(|status| status.is_ready && status.under_replicated_partition_count == 0)
    });

    let mut misplaced_count = 0;
    for (id, (event, earlier_relays)) in &events {
        let ranking = cluster.rank_relays(event.topic());
        let count =
            if event.header().class == Class::Control { REPLICA_COUNT } else { PRIMARY_COUNT };
        for &relay in ranking[..count].iter().chain(earlier_relays) {
            assert!(cluster.read_stored_ids(relay, event.topic()).contains(id), "{id} on {relay}");
        }
        misplaced_count +=
            usize::from(ranking[..PRIMARY_COUNT].iter().all(|it| !earlier_relays.contains(it)));
    }
    assert!(misplaced_count > 0, "the fixture has events that only fallback replicas store");
}
