//! The gate with a trivial processor: an event's payload is a validity byte and its dependencies.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_gate::{
    Batch, Candidate, Change, Condition, Error, Event, Gate, Limits, MissingCursor, Outcome,
    PAYLOAD_HEAD_LENGTH, SCHEMA, State,
};
use hoska_wire::{EventId, Topic};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rusqlite::Connection;

const TOPIC: Topic = Topic([9; 32]);

fn build_id(number: u32) -> EventId {
    // Runs of 64 events share a key prefix, as the messages under one key do.
    EventId::bound_prefix([(number / 64).to_be_bytes(), number.to_be_bytes()].as_flattened()).0
}

fn build_event(number: u32, is_valid: bool, dependencies: &[u32]) -> Event {
    let mut payload = vec![u8::from(is_valid)];
    payload.extend(dependencies.iter().flat_map(|&number| build_id(number).0));
    Event { id: build_id(number), topic: TOPIC, payload: payload.into(), is_pinned: false }
}

fn parse_dependencies(payload: &[u8]) -> Vec<EventId> {
    payload[1..].as_chunks().0.iter().copied().map(EventId).collect()
}

fn process(batch: &mut Batch<'_>, candidate: Candidate) -> Result<(), Error> {
    let payload = candidate.event().payload.clone();
    match batch.check(candidate, parse_dependencies(&payload))? {
        Some(ready) if payload[0] == 1 => batch.settle(ready, &[]),
        Some(ready) => batch.reject(ready, "invalid"),
        None => Ok(()),
    }
}

struct Store {
    connection: Connection,
    gate: Gate,
    limits: Limits,
}

impl Store {
    fn new(limits: Limits) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(SCHEMA).unwrap();
        Self { gate: Gate::open(&connection, limits).unwrap(), connection, limits }
    }

    fn begin(&mut self) -> Batch<'_> {
        self.gate.begin(&self.connection).unwrap()
    }

    fn offer(&mut self, events: impl IntoIterator<Item = Event>) -> Result<(), Error> {
        let mut batch = self.begin();
        for event in events {
            if let Some(candidate) = batch.offer(event)? {
                process(&mut batch, candidate)?;
            }
        }
        batch.commit()
    }

    fn release(&mut self, max_count: usize) -> Batch<'_> {
        let mut batch = self.begin();
        for candidate in batch.take_released(max_count, usize::MAX).unwrap() {
            process(&mut batch, candidate).unwrap();
        }
        batch
    }

    fn drain(&mut self) {
        while self.gate.get_counts().pending > 0 {
            self.release(1000).commit().unwrap();
        }
    }

    fn restart(&mut self) {
        self.gate = Gate::open(&self.connection, self.limits).unwrap();
    }

    fn get_state(&mut self, number: u32) -> Option<State> {
        self.begin().get_state(build_id(number)).unwrap()
    }

    fn poll(&mut self, elapsed: Duration) -> Vec<EventId> {
        let mut batch = self.begin();
        let roots = batch.poll_roots(elapsed).unwrap();
        batch.commit().unwrap();
        roots.iter().map(|root| root.condition.id).collect()
    }
}

/// Event `index` is `None` if it never arrives, or else its validity and its dependencies.
type Graph = Vec<Option<(bool, Vec<u32>)>>;

fn generate_graph() -> impl Strategy<Value = Graph> {
    let generate_node = |index: u32| {
        let dependencies = prop::collection::vec(0..index.max(1), 0..=index.min(3) as usize);
        prop::option::weighted(0.97, (prop::bool::weighted(0.97), dependencies))
    };
    (0..40).map(generate_node).collect::<Vec<_>>()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn applies_exactly_the_events_with_a_valid_past_despite_order_duplicates_and_crashes(
        graph in generate_graph(),
        arrivals in Just((0..80u32).collect::<Vec<_>>()).prop_shuffle(),
        crashes in prop::collection::vec(any::<bool>(), 80),
    ) {
        let mut store = Store::new(Limits::default());
        for (arrival, is_crash) in arrivals.into_iter().zip(crashes) {
            let number = arrival % 40;
            if let Some((is_valid, dependencies)) = &graph[number as usize] {
                store.offer([build_event(number, *is_valid, dependencies)]).unwrap();
            }
            let batch = store.release(2);
            if is_crash {
                drop(batch);
                store.restart();
            } else {
                batch.commit().unwrap();
            }
        }
        store.drain();

        let mut expected = BTreeSet::new();
        for (number, node) in (0..).zip(&graph) {
            if let Some((true, dependencies)) = node
                && dependencies.iter().all(|&number| expected.contains(&build_id(number)))
            {
                expected.insert(build_id(number));
            }
        }
        let mut applied = BTreeSet::new();
        for entry in store.begin().read_feed(0, usize::MAX, usize::MAX).unwrap() {
            if entry.change == Change::Applied {
                prop_assert!(parse_dependencies(&entry.payload).iter().all(|id| applied.contains(id)));
                prop_assert!(applied.insert(entry.id));
            }
        }
        prop_assert_eq!(&applied, &expected);
        let counts = store.gate.get_counts();
        prop_assert_eq!(counts.applied, expected.len() as u64);
        prop_assert_eq!(
            counts.applied + counts.rejected + counts.held,
            graph.iter().flatten().count() as u64
        );
    }
}

#[test]
fn chain_of_100_000_is_released_by_its_first_event_alone() {
    let mut store = Store::new(Limits::default());
    store.offer((1..100_000).map(|number| build_event(number, true, &[number - 1]))).unwrap();
    let roots = store.begin().list_roots(10).unwrap();
    let roots: Vec<_> = roots.iter().map(|(root, count)| (root.condition.id, *count)).collect();
    assert_eq!(roots, [(build_id(0), 1)]);
    store.offer([build_event(0, true, &[])]).unwrap();
    store.drain();
    assert_eq!(store.gate.get_counts().applied, 100_000);
}

#[test]
fn large_batch_finds_stored_duplicates_and_waiters() {
    let mut store = Store::new(Limits::default());
    let stored = [build_event(50, true, &[]), build_event(51, true, &[40])];
    store.offer(stored.clone()).unwrap();
    let waiter = build_event(52, true, &[41]);
    let fresh = |range: std::ops::Range<u32>| range.map(|number| build_event(number, true, &[]));
    store.offer(fresh(0..30).chain(stored).chain([waiter]).chain(fresh(0..45))).unwrap();
    store.drain();
    let counts = store.gate.get_counts();
    assert_eq!((counts.applied, counts.held), (48, 0));
}

#[test]
fn rejection_propagates_to_held_and_later_dependents() {
    let mut store = Store::new(Limits::default());
    store.offer([build_event(1, true, &[0]), build_event(0, false, &[])]).unwrap();
    store.drain();
    store.offer([build_event(2, true, &[7, 1])]).unwrap();
    for number in 0..3 {
        assert_eq!(store.get_state(number), Some(State::Settled(Outcome::Rejected)));
    }
    let entry = store.begin().find_entry(build_id(2)).unwrap().unwrap();
    assert_eq!(entry.annotation, format!("dependency {} was rejected", build_id(1)).as_bytes());
}

#[test]
fn commit_refuses_to_lose_a_candidate() {
    let mut store = Store::new(Limits::default());
    store.offer([build_event(1, true, &[0]), build_event(0, true, &[])]).unwrap();
    let mut batch = store.begin();
    drop(batch.take_released(10, usize::MAX).unwrap());
    assert!(matches!(batch.commit(), Err(Error::Unresolved(1))));
    assert_eq!(store.get_state(1), Some(State::Held));
}

#[test]
fn event_held_again_for_a_satisfied_condition_kind_waits_for_the_next_signal() {
    let mut store = Store::new(Limits::default());
    let secret = Condition { id: build_id(0), condition_kind: 1 };
    let mut batch = store.begin();
    let candidate = batch.offer(build_event(1, true, &[])).unwrap().unwrap();
    batch.hold(candidate, secret).unwrap();
    batch.satisfy(secret).unwrap();
    let candidate = batch.take_released(1, usize::MAX).unwrap().pop().unwrap();
    batch.hold(candidate, secret).unwrap();
    assert_eq!(batch.get_counts().pending, 0);
    batch.satisfy(secret).unwrap();
    assert_eq!(batch.get_counts().pending, 1);
}

#[test]
fn payload_is_replaced_whether_or_not_its_event_was_held() {
    let mut store = Store::new(Limits::default());
    let events = [(1, &[0][..]), (2, &[9]), (0, &[])];
    store.offer(events.map(|(number, parents)| build_event(number, true, parents))).unwrap();
    store.drain();
    let mut batch = store.begin();
    for number in 0..3 {
        batch.replace_payload(build_id(number.into()), &[number; 100]).unwrap();
    }
    for number in 0..3 {
        assert_eq!(
            batch.find_payload(build_id(number.into())).unwrap().unwrap(),
            [number; 100][..]
        );
    }
    let heads =
        [0, 1, 2].map(|number| (build_id(number.into()), vec![number; PAYLOAD_HEAD_LENGTH]));
    assert_eq!(batch.list_by_prefix(&[]).unwrap(), heads);
}

#[test]
fn partial_releases_take_pinned_unpinned_and_expired_waiters_once_each() {
    let mut store = Store::new(Limits { max_held_per_topic: 4, ..Limits::default() });
    let build_waiter =
        |number| Event { is_pinned: number % 2 == 1, ..build_event(number, true, &[0]) };
    store.offer((1..=8).map(build_waiter).chain([build_event(0, true, &[])])).unwrap();
    while store.gate.get_counts().pending > 0 {
        store.release(3).commit().unwrap();
    }
    let counts = store.gate.get_counts();
    assert_eq!((counts.applied, counts.held, counts.expired), (7, 0, 2));

    store.offer([6, 8].map(build_waiter)).unwrap();
    assert_eq!(store.gate.get_counts().applied, 9);
    let query = "SELECT 1 FROM gate_payloads LEFT JOIN gate_log USING (position) WHERE id IS NULL";
    assert!(!store.begin().has_row(query, []).unwrap(), "a payload has no event");
}

#[test]
fn orphans_expire_transitively_and_apply_once_when_the_root_arrives() {
    let limits = Limits::default();
    let mut store = Store::new(limits);
    let pinned = Event { is_pinned: true, ..build_event(3, true, &[0]) };
    let orphans = [build_event(1, true, &[0]), build_event(2, true, &[1])];
    store.offer(orphans.clone().into_iter().chain([pinned])).unwrap();
    assert_eq!(store.poll(limits.orphan_lifetime / 2), [build_id(0)]);
    assert_eq!(store.gate.get_counts().expired, 0);
    store.poll(limits.orphan_lifetime / 2);
    store.poll(Duration::from_secs(1));
    let states = [1, 2, 3].map(|number| store.get_state(number).unwrap());
    assert_eq!(states, [State::Expired, State::Expired, State::Held]);

    store.offer([build_event(0, true, &[])]).unwrap();
    for orphan in orphans {
        store.drain();
        assert_eq!(store.poll(Duration::from_secs(1)), [orphan.id]);
        store.offer([orphan]).unwrap();
    }
    store.drain();
    let counts = store.gate.get_counts();
    assert_eq!((counts.applied, counts.held, counts.expired), (4, 0, 0));
    assert_eq!(store.begin().get_request_delay().unwrap(), None);
}

#[test]
fn expired_event_is_requested_if_its_dependency_arrives_before_its_waiters_expire() {
    let limits = Limits::default();
    let mut store = Store::new(limits);
    store.offer([build_event(1, true, &[0]), build_event(2, true, &[1])]).unwrap();
    store.poll(limits.orphan_lifetime);
    store.offer([build_event(0, true, &[])]).unwrap();
    store.drain();
    assert_eq!(store.poll(Duration::from_secs(1)), [build_id(1)]);
}

#[test]
fn expiry_frees_the_space_of_orphans() {
    let limits = Limits::default();
    let mut store = Store::new(limits);
    let count_used_pages = |store: &Store| -> u32 {
        let query =
            "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count";
        store.connection.query_row(query, [], |row| row.get(0)).unwrap()
    };
    store.offer((1..=500).map(|number| build_event(number, true, &[0; 100]))).unwrap();
    let held_page_count = count_used_pages(&store);
    store.poll(limits.orphan_lifetime);
    assert_eq!(store.gate.get_counts().expired, 500);
    assert!(count_used_pages(&store) < held_page_count / 5);
}

#[test]
fn released_expired_event_is_requested_without_its_earlier_backoff() {
    let mut store = Store::new(Limits { max_held_per_topic: 1, ..Limits::default() });
    store.offer([build_event(2, true, &[1]), build_event(1, true, &[0])]).unwrap();
    assert_eq!(store.get_state(1), Some(State::Expired));
    for _ in 0..20 {
        store.poll(Duration::from_secs(200));
    }
    store.offer([build_event(0, true, &[])]).unwrap();
    store.drain();
    assert_eq!(store.poll(Duration::from_millis(1)), [build_id(1)]);
}

#[test]
fn topic_quota_expires_arrivals_and_global_quota_refuses_them() {
    let mut store = Store::new(Limits { max_held: 3, max_held_per_topic: 2, ..Limits::default() });
    store.offer((1..=3).map(|number| build_event(number, true, &[0]))).unwrap();
    assert_eq!(store.get_state(3), Some(State::Expired));
    let build_pinned = |number| Event { is_pinned: true, ..build_event(number, true, &[0]) };
    assert!(matches!(store.offer([4, 5].map(build_pinned)), Err(Error::Full(3))));
    assert_eq!(store.get_state(4), None);
}

#[test]
fn requests_for_many_old_orphans_settle_at_a_low_rate() {
    let mut store = Store::new(Limits::default());
    store.offer((0..20_000).map(|number| build_event(number, true, &[100_000 + number]))).unwrap();
    let counts: Vec<_> = (0..900).map(|_| store.poll(Duration::from_millis(100)).len()).collect();
    let requests_per_second = counts[600..].iter().sum::<usize>() / 30;
    assert!((10..250).contains(&requests_per_second), "{requests_per_second}");
}

#[test]
fn new_root_is_requested_promptly_among_many_old_orphans() {
    let mut store = Store::new(Limits::default());
    store.offer((0..20_000).map(|number| build_event(number, true, &[100_000 + number]))).unwrap();
    let interval = Duration::from_millis(250);
    for _ in 0..40 {
        assert!(store.poll(interval).len() <= 520);
    }
    store.offer([build_event(50_000, true, &[60_000])]).unwrap();
    let request_count =
        (0..12).filter(|_| store.poll(interval).contains(&build_id(60_000))).count();
    assert_eq!(request_count, 4);
}

/// Advances connected time until every root has its longest backoff.
fn exhaust_quick_requests(store: &mut Store) {
    for _ in 0..30 {
        store.poll(Duration::from_hours(1));
    }
    assert_eq!(store.poll(Duration::from_secs(60)), []);
}

#[test]
fn caller_that_waits_and_a_new_source_end_the_backoff() {
    let mut store = Store::new(Limits::default());
    let request_chunk = |store: &mut Store| {
        let mut batch = store.begin();
        batch.request_for_caller(build_id(7), TOPIC).unwrap();
        batch.commit().unwrap();
    };
    store.offer([build_event(1, true, &[0])]).unwrap();
    request_chunk(&mut store);
    exhaust_quick_requests(&mut store);
    request_chunk(&mut store);
    assert_eq!(store.poll(Duration::from_secs(3)), [build_id(7)]);

    let mut batch = store.begin();
    batch.expedite_requests().unwrap();
    batch.commit().unwrap();
    assert_eq!(
        BTreeSet::from_iter(store.poll(Duration::from_secs(3))),
        [0, 7].map(build_id).into()
    );
    assert_eq!(store.poll(Duration::from_secs(60)), [], "expected the backoff to continue");
}

#[test]
fn new_source_ends_the_backoff_of_thousands_of_roots() {
    let mut store = Store::new(Limits::default());
    for first in (0..2000).step_by(500) {
        let events =
            (first..first + 500).map(|number| build_event(10_000 + number, true, &[number]));
        store.offer(events).unwrap();
        store.poll(Duration::from_millis(300));
    }
    // Steps of the first interval keep every page of roots timely.
    (0..6000).for_each(|_| _ = store.poll(Duration::from_millis(100)));
    let mut batch = store.begin();
    batch.expedite_requests().unwrap();
    batch.commit().unwrap();
    let ids = BTreeSet::from_iter((0..40).flat_map(|_| store.poll(Duration::from_millis(100))));
    assert_eq!(ids.len(), 2000);
}

#[test]
fn secret_is_requested_after_its_waiters_have_expired_and_8000_return_at_once() {
    let (limits, secret) = (Limits::default(), Condition { id: build_id(0), condition_kind: 1 });
    let mut store = Store::new(limits);
    let mut batch = store.begin();
    for number in 1..=8000 {
        let candidate = batch.offer(build_event(number, true, &[])).unwrap().unwrap();
        batch.hold(candidate, secret).unwrap();
    }
    batch.commit().unwrap();
    store.poll(limits.orphan_lifetime);
    store.poll(Duration::from_secs(1));
    assert_eq!(store.gate.get_counts().expired, 8000);
    for _ in 0..20 {
        assert_eq!(store.poll(Duration::from_secs(5)), [secret.id]);
    }

    let mut batch = store.begin();
    batch.satisfy(secret).unwrap();
    batch.commit().unwrap();
    store.drain();
    let requested = (0..20).flat_map(|_| store.poll(Duration::from_millis(100)));
    assert_eq!(BTreeSet::from_iter(requested).len(), 8000);
}

#[test]
fn missing_events_are_listed_once_each_whatever_their_backoff() {
    let mut store = Store::new(Limits::default());
    store.offer((0..5).map(|number| build_event(number, true, &[100 + number]))).unwrap();
    exhaust_quick_requests(&mut store);
    let (batch, mut cursor) = (store.begin(), MissingCursor::default());
    let pages = [(); 4].map(|()| batch.list_missing_events(&mut cursor, 2).unwrap());
    assert_eq!(pages.concat(), Vec::from_iter((100..105).map(|number| (TOPIC, build_id(number)))));
}

#[test]
fn batch_without_a_savepoint_commits_into_its_transaction_or_rolls_all_of_it_back() {
    let Store { connection, mut gate, .. } = Store::new(Limits::default());
    let count_entries = || connection.query_row("SELECT count(*) FROM gate_log", [], |r| r.get(0));
    connection.execute_batch("BEGIN").unwrap();
    for (number, is_committed, expected_count) in [(1, true, 1), (2, false, 0)] {
        let mut batch = gate.begin_without_savepoint(&connection).unwrap();
        let candidate = batch.offer(build_event(number, true, &[])).unwrap().unwrap();
        process(&mut batch, candidate).unwrap();
        if is_committed {
            batch.commit().unwrap()
        } else {
            drop(batch)
        }
        assert_eq!(connection.is_autocommit(), !is_committed);
        assert_eq!(count_entries(), Ok(expected_count));
    }

    connection.execute_batch("BEGIN").unwrap();
    let batch = gate.begin_without_savepoint(&connection).unwrap();
    connection.execute_batch("ROLLBACK").unwrap();
    assert!(matches!(batch.commit(), Err(Error::Store(_))));
}
