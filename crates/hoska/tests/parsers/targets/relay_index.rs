//! The rows of a relay's index, together with the code that uses them.

use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use hoska_relay::Topology;
use hoska_relay::storage::{self, MemoryStorage, Storage};
use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION, Replica};
use hoska_wire::query::{Query, Range};
use hoska_wire::{Class, Digest, Envelope, Epoch, Header, Seal, WrapHint, codec};

use super::endpoints::RelayEndpoint;
use super::fixture::FIXTURE;
use super::wire::{NETWORK, get_operator_key};

/// A group's control events, and then two threads of two messages under a key that has been replaced.
static EVENTS: LazyLock<Vec<Envelope>> = LazyLock::new(|| {
    let envelopes = FIXTURE.events.iter().map(|event| event.envelope.clone());
    let mut events = Vec::from_iter(envelopes.take(FIXTURE.groups.len()));
    let (topic, key_id) = (events[1].topic(), events[1].id());
    for index in 0..4 {
        let dependencies =
            Vec::from_iter(events.last().filter(|_| index % 2 == 1).map(Envelope::id));
        let (class, seal) = (Class::Message, Seal::Member { key_id });
        let header = Header { topic, class, epoch: 1, seal, dependencies, nonce: [index; 24] };
        events.push(Envelope::assemble(&header, &[0; 2000]).unwrap());
    }
    events
});

/// A store in which the first thread has expired and the second has not, and the rows of its index.
static STORE: LazyLock<(MemoryStorage, Vec<[Vec<u8>; 2]>)> = LazyLock::new(|| {
    let (storage, mut rows) = (Arc::<MemoryStorage>::default(), Vec::new());
    let (old_events, new_events) = EVENTS.split_at(EVENTS.len() - 2);
    run_relay(&storage, old_events, EXPIRY_SECONDS).unwrap();
    run_relay(&storage, new_events, 1).unwrap();
    let collect_row = &mut |key: &[u8], value: &[u8]| {
        rows.push([key.to_vec(), value.to_vec()]);
        ControlFlow::Continue(())
    };
    storage.scan_index(&[], &[0xff], collect_row).unwrap();
    assert!(b"cdehirtx".iter().all(|kind| rows.iter().any(|[key, _]| key[0] == *kind)));
    (MemoryStorage::clone(&storage), rows)
});

/// Lists only relay 0, which therefore sweeps without a link.
static SINGLE_RELAY_TOPOLOGY: LazyLock<Arc<Topology>> = LazyLock::new(|| {
    let mut directory = NETWORK.directory.verify(&NETWORK.operator_key).unwrap().clone();
    directory.relays.truncate(1);
    Arc::new(Topology::new(NETWORK.operator_key, directory.sign(&get_operator_key())).unwrap())
});

/// Long enough for a sweep that deletes the messages and compacts the log.
const EXPIRY_SECONDS: u64 = 14;

/// Starts a relay, publishes `events`, makes every kind of query about them and runs the timers.
fn run_relay(
    storage: &Arc<MemoryStorage>,
    events: &[Envelope],
    second_count: u64,
) -> storage::Result<()> {
    let mut input = Vec::new();
    build_requests(events).iter().for_each(|frame| codec::write_frame(frame, &mut input));
    let mut relay =
        RelayEndpoint::try_accept_device(SINGLE_RELAY_TOPOLOGY.clone(), storage.clone())?;
    for second in 0..second_count {
        relay.try_exchange_bytes(&std::mem::take(&mut input), Duration::from_secs(second))?;
    }
    Ok(())
}

fn build_requests(events: &[Envelope]) -> Vec<DeviceFrame> {
    let ranges =
        [Class::Control, Class::Message].map(|class| Range { class, first: 0, last: Epoch::MAX });
    let fingerprint = Digest::from(events[0].id()).to_fingerprint();
    let queries = [
        Query::Compare(ranges.map(|range| (range, fingerprint)).into()),
        Query::Read { range: ranges[0], skip: 0, end: None, max_bytes: u32::MAX },
        Query::Read { range: ranges[1], skip: 0, end: None, max_bytes: u32::MAX },
        Query::List { class: Class::Message, epoch: 1, skip: 0 },
        Query::Fetch {
            ancestor_count: 8,
            ids: events.iter().map(|event| event.id().to_short()).collect(),
            max_bytes: u32::MAX,
        },
        Query::ListExpired { first: 0 },
    ];
    let (topic, wrap_hint, replica) = (events[0].topic(), WrapHint([0; 4]), Replica::Any);
    let mut frames = vec![DeviceFrame::Hello {
        protocol_version: PROTOCOL_VERSION,
        credential_signature: NETWORK.credential.signature,
        directory_version: 1,
    }];
    let envelopes = events.iter().map(|event| event.bytes().clone()).collect();
    frames.push(DeviceFrame::Publish { request_id: 0, envelopes, is_repair: false });
    frames.extend(queries.map(|query| DeviceFrame::Query {
        request_id: 1,
        topic,
        wrap_hint,
        replica,
        query,
    }));
    frames
}

pub(super) fn list_rows() -> Vec<Vec<u8>> {
    let (_, rows) = &*STORE;
    rows.iter()
        .flatten()
        .zip(0..=u8::MAX)
        .map(|(bytes, index)| [&[index], &bytes[..]].concat())
        .collect()
}

/// The first byte selects the key or value that the others replace. A relay that then stops must
/// run after its next start.
pub(super) fn replace_row(input: &[u8]) -> Option<()> {
    let ((&selector, bytes), (storage, rows)) = (input.split_first()?, &*STORE);
    let mut row = rows[usize::from(selector / 2) % rows.len()].clone();
    let removal = (row[0].clone(), None);
    row[usize::from(selector % 2)] = bytes.to_vec();
    let (storage, [key, value]) = (Arc::new(storage.clone()), row);
    storage.write_index(vec![removal, (key, Some(Bytes::from(value)))]).unwrap();
    let run = || run_relay(&storage, &EVENTS, EXPIRY_SECONDS);
    run().inspect_err(|_| run().expect("the index is rebuilt")).ok()
}
