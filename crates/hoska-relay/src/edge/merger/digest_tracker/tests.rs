//! Runs a tracker against replicas whose stores change at random, with and without pushes.

use std::collections::{BTreeSet, VecDeque};

use hoska_wire::signature::PublicKey;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const REPLICA_COUNT: usize = 3;
const EVENT_COUNT: u8 = 6;
/// The replicas of the later seeds also announce events.
const PUSH_SEED_COUNT: u64 = 20_000;

#[derive(Default)]
struct Replica {
    events: BTreeSet<EventId>,
    /// `None` once the digest has been sent. Until then, what has changed without a push.
    unreported: Option<Digest>,
    /// The subscribers whose comparisons it has not read yet.
    queries: VecDeque<usize>,
    output: VecDeque<Frame>,
    is_announcing: bool,
}

enum Frame {
    Push(EventId),
    Announce(EventId),
    Resend(EventId),
    Digest(Digest),
}

#[derive(Default)]
struct Subscriber {
    /// Named events count, because the device fetches them.
    known_ids: BTreeSet<ShortId>,
    versions: BTreeSet<u32>,
}

#[derive(Default)]
struct Model {
    tracker: DigestTracker,
    replicas: [Replica; REPLICA_COUNT],
    subscribers: Vec<Subscriber>,
    /// What the edge discards as duplicates, also from before this tracker.
    recent_events: BTreeSet<EventId>,
    is_replicating: bool,
    is_complete: bool,
    now: Time,
}

fn to_peer(index: usize) -> Peer {
    Peer { id: PublicKey([index as u8; 32]), link: None }
}

fn draw_event(rng: &mut StdRng) -> EventId {
    EventId(*blake3::hash(&[rng.random_range(0..EVENT_COUNT)]).as_bytes())
}

impl Model {
    fn get_status(&self) -> ReplicaStatus {
        match self.is_replicating {
            true => ReplicaStatus::Replicating { is_complete: self.is_complete, is_full: false },
            false => ReplicaStatus::Isolated,
        }
    }

    /// Replaces the link, which loses its frames. Devices repeat their unanswered comparisons.
    fn reconnect_replica(&mut self, index: usize) {
        let peers = (0..REPLICA_COUNT).map(to_peer);
        self.tracker.set_replicas(peers.clone().filter(|peer| *peer != to_peer(index)), self.now);
        self.tracker.set_replicas(peers, self.now);
        let replica = &mut self.replicas[index];
        (replica.unreported, replica.output) = (Some(Digest::default()), VecDeque::new());
        std::mem::take(&mut replica.queries).into_iter().for_each(|it| self.compare(it, index));
    }

    fn compare(&mut self, subscriber: usize, replica: usize) {
        let status = self.get_status();
        let known_version = self.subscribers[subscriber].versions.last().copied().unwrap_or(0);
        let (ids, versions) =
            self.tracker.record_comparison(to_peer(replica), known_version, |_| status);
        assert!(versions.last().is_none_or(|newest| newest.version != known_version));
        self.replicas[replica].queries.push_back(subscriber);
        self.subscribers[subscriber].known_ids.extend(ids);
        self.follow_checkpoint(subscriber, &versions);
    }

    fn follow_checkpoint(&mut self, subscriber: usize, versions: &[ReplicaVersion]) {
        for ReplicaVersion { version, replicas } in versions {
            if let Some(replica) = replicas.get(subscriber % replicas.len().max(1))
                && self.subscribers[subscriber].versions.insert(*version)
            {
                self.compare(subscriber, replica[0].into());
            }
        }
    }

    fn store_event(&mut self, index: usize, id: EventId, is_pushed: bool) {
        let replica = &mut self.replicas[index];
        match &mut replica.unreported {
            _ if !replica.events.insert(id) => {}
            _ if is_pushed && replica.is_announcing => {
                replica.output.push_back(Frame::Announce(id))
            }
            _ if is_pushed => replica.output.push_back(Frame::Push(id)),
            Some(unreported) => *unreported += id,
            None => replica.output.push_back(Frame::Digest(replica.events.iter().copied().sum())),
        }
    }

    fn send_first_digest(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        let Some(unreported) = replica.unreported.take() else { return };
        let digest: Digest = replica.events.iter().copied().sum();
        let mut initial = digest;
        initial -= unreported;
        replica.output.extend((initial != digest).then_some(Frame::Digest(initial)));
        replica.output.push_back(Frame::Digest(digest));
    }

    fn answer_query(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        if let Some(subscriber) = replica.queries.pop_front() {
            self.subscribers[subscriber]
                .known_ids
                .extend(replica.events.iter().map(EventId::to_short));
            self.tracker.record_answer(to_peer(index));
        }
    }

    fn receive_frame(&mut self, index: usize) {
        match self.replicas[index].output.pop_front() {
            Some(Frame::Digest(digest)) => {
                self.tracker.record_digest(to_peer(index), digest, self.now)
            }
            Some(Frame::Push(id)) => {
                let is_new = self.recent_events.insert(id);
                self.tracker.record_push(to_peer(index), id, is_new, self.now);
                for subscriber in self.subscribers.iter_mut().filter(|_| is_new) {
                    subscriber.known_ids.insert(id.to_short());
                }
            }
            Some(Frame::Announce(id)) => {
                let is_awaited = !self.recent_events.contains(&id);
                self.tracker.record_stored(to_peer(index), id, || is_awaited, self.now);
            }
            Some(Frame::Resend(id)) if self.recent_events.insert(id) => {
                self.tracker.record_delivery(id, None, self.now);
                self.subscribers.iter_mut().for_each(|it| _ = it.known_ids.insert(id.to_short()));
            }
            Some(Frame::Resend(_)) | None => {}
        }
    }

    fn advance(&mut self, duration: Duration) {
        self.now += duration;
        let status = self.get_status();
        let versions = self.tracker.advance(|_| status, self.now);
        (0..self.subscribers.len()).for_each(|index| self.follow_checkpoint(index, &versions));
    }
}

#[test]
fn subscribers_obtain_every_stored_event_in_any_order_of_changes_and_frames() {
    for seed in 0..3 * PUSH_SEED_COUNT {
        let (mut model, mut rng) = (Model::default(), StdRng::seed_from_u64(seed));
        model.is_replicating = seed % 2 == 1;
        model.is_complete = seed % 6 != 1;
        for replica in &mut model.replicas {
            replica.unreported = Some(Digest::default());
            replica.events.extend((0..rng.random_range(0..3)).map(|_| draw_event(&mut rng)));
        }
        model.recent_events.extend((0..rng.random_range(0..4)).map(|_| draw_event(&mut rng)));
        model.tracker.set_replicas((0..REPLICA_COUNT).map(to_peer), model.now);
        for _ in 0..rng.random_range(0..60) {
            let index = rng.random_range(0..REPLICA_COUNT);
            if seed >= PUSH_SEED_COUNT {
                let (replica, id) = (&mut model.replicas[index], draw_event(&mut rng));
                replica.is_announcing = rng.random_bool(0.6);
                if replica.events.contains(&id) && rng.random_bool(0.1) {
                    replica.output.push_back(Frame::Resend(id));
                }
            }
            match rng.random_range(0..13) {
                0 => {
                    model.subscribers.push(Subscriber::default());
                    model.compare(model.subscribers.len() - 1, index);
                }
                1..4 => model.store_event(index, draw_event(&mut rng), rng.random_bool(0.7)),
                4 => model.send_first_digest(index),
                5..7 => model.answer_query(index),
                7..11 => model.receive_frame(index),
                11 if rng.random_bool(0.3) => model.reconnect_replica(index),
                _ => model.advance(Duration::from_millis(rng.random_range(0..2000))),
            }
        }
        // The replicas usually converge, which is when a missed change can no longer be seen.
        let all_events =
            BTreeSet::from_iter(model.replicas.iter().flat_map(|it| it.events.clone()));
        for index in (0..REPLICA_COUNT).filter(|_| !seed.is_multiple_of(4)) {
            all_events.iter().for_each(|id| model.store_event(index, *id, rng.random()));
        }
        for _ in 0..4 {
            for index in (0..REPLICA_COUNT).cycle().take(30 * REPLICA_COUNT) {
                model.send_first_digest(index);
                model.answer_query(index);
                model.receive_frame(index);
            }
            model.advance(MAX_SETTLING_TIME);
        }
        for subscriber in &model.subscribers {
            let is_known = |id: &EventId| subscriber.known_ids.contains(&id.to_short());
            assert!(all_events.iter().all(is_known), "seed {seed}");
        }
    }
}

#[test]
fn comparison_before_the_digest_of_a_returning_replica_concerns_no_other_subscriber() {
    let mut model = Model { is_replicating: true, ..Model::default() };
    model.tracker.set_replicas((0..REPLICA_COUNT).map(to_peer), model.now);
    for index in 0..2 {
        model.replicas[index].events.insert(EventId([1; 32]));
        model.tracker.record_digest(
            to_peer(index),
            [EventId([1; 32])].into_iter().sum(),
            model.now,
        );
    }
    model.subscribers.resize_with(2, Subscriber::default);
    model.compare(0, 2);
    model.tracker.record_digest(to_peer(2), Digest::default(), model.now);
    (0..3).for_each(|_| model.advance(MAX_SETTLING_TIME));
    assert_eq!(model.subscribers[0].versions, BTreeSet::from([1]));
    assert_eq!(model.subscribers[1].versions, BTreeSet::new());
}
