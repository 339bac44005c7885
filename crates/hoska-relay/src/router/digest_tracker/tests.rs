//! Runs a ledger against holders whose stores change at random, with and without pushes.

use std::collections::{BTreeSet, VecDeque};

use hoska_wire::signature::PublicKey;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const HOLDER_COUNT: usize = 3;
const EVENT_COUNT: u8 = 6;

#[derive(Default)]
struct Holder {
    events: BTreeSet<EventId>,
    /// `None` once the digest has been sent. Until then, what has changed without a push.
    unreported: Option<Digest>,
    /// The subscribers whose comparisons it has not read yet.
    queries: VecDeque<usize>,
    output: VecDeque<Frame>,
}

enum Frame {
    Push(EventId),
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
    ledger: Ledger,
    holders: [Holder; HOLDER_COUNT],
    subscribers: Vec<Subscriber>,
    /// What the edge discards as duplicates, also from before this ledger.
    recent_events: BTreeSet<EventId>,
    is_replicating: bool,
    now: Time,
}

fn to_peer(index: usize) -> Peer {
    Peer { id: PublicKey([index as u8; 32]), link: None }
}

fn draw_event(rng: &mut StdRng) -> EventId {
    EventId(*blake3::hash(&[rng.random_range(0..EVENT_COUNT)]).as_bytes())
}

impl Model {
    fn get_status(&self) -> HolderStatus {
        match self.is_replicating {
            true => HolderStatus::Replicating { is_complete: true },
            false => HolderStatus::Isolated,
        }
    }

    /// Replaces the link, which loses its frames. Devices repeat their unanswered comparisons.
    fn reconnect_holder(&mut self, index: usize) {
        let peers = (0..HOLDER_COUNT).map(to_peer);
        self.ledger.set_holders(peers.clone().filter(|peer| *peer != to_peer(index)), self.now);
        self.ledger.set_holders(peers, self.now);
        let holder = &mut self.holders[index];
        (holder.unreported, holder.output) = (Some(Digest::default()), VecDeque::new());
        std::mem::take(&mut holder.queries).into_iter().for_each(|it| self.compare(it, index));
    }

    fn compare(&mut self, subscriber: usize, holder: usize) {
        let status = self.get_status();
        let known_version = self.subscribers[subscriber].versions.last().copied().unwrap_or(0);
        let (ids, versions) =
            self.ledger.record_comparison(to_peer(holder), known_version, |_| status);
        assert!(versions.last().is_none_or(|newest| newest.version != known_version));
        self.holders[holder].queries.push_back(subscriber);
        self.subscribers[subscriber].known_ids.extend(ids);
        self.follow_checkpoint(subscriber, &versions);
    }

    fn follow_checkpoint(&mut self, subscriber: usize, versions: &[HolderVersion]) {
        for HolderVersion { version, holders } in versions {
            if let Some(holder) = holders.get(subscriber % holders.len().max(1))
                && self.subscribers[subscriber].versions.insert(*version)
            {
                self.compare(subscriber, holder[0].into());
            }
        }
    }

    fn store_event(&mut self, index: usize, id: EventId, is_pushed: bool) {
        let holder = &mut self.holders[index];
        match &mut holder.unreported {
            _ if !holder.events.insert(id) => {}
            _ if is_pushed => holder.output.push_back(Frame::Push(id)),
            Some(unreported) => *unreported += id,
            None => holder.output.push_back(Frame::Digest(holder.events.iter().copied().sum())),
        }
    }

    fn send_first_digest(&mut self, index: usize) {
        let holder = &mut self.holders[index];
        let Some(unreported) = holder.unreported.take() else { return };
        let digest: Digest = holder.events.iter().copied().sum();
        let mut initial = digest;
        initial -= unreported;
        holder.output.extend((initial != digest).then_some(Frame::Digest(initial)));
        holder.output.push_back(Frame::Digest(digest));
    }

    fn answer_query(&mut self, index: usize) {
        let holder = &mut self.holders[index];
        if let Some(subscriber) = holder.queries.pop_front() {
            self.subscribers[subscriber]
                .known_ids
                .extend(holder.events.iter().map(EventId::to_short));
            self.ledger.record_answer(to_peer(index));
        }
    }

    fn receive_frame(&mut self, index: usize) {
        match self.holders[index].output.pop_front() {
            Some(Frame::Digest(digest)) => {
                self.ledger.record_digest(to_peer(index), digest, self.now)
            }
            Some(Frame::Push(id)) => {
                let is_new = self.recent_events.insert(id);
                self.ledger.record_push(to_peer(index), id, is_new, self.now);
                for subscriber in self.subscribers.iter_mut().filter(|_| is_new) {
                    subscriber.known_ids.insert(id.to_short());
                }
            }
            None => {}
        }
    }

    fn advance(&mut self, duration: Duration) {
        self.now += duration;
        let status = self.get_status();
        let versions = self.ledger.advance(|_| status, self.now);
        (0..self.subscribers.len()).for_each(|index| self.follow_checkpoint(index, &versions));
    }
}

#[test]
fn subscribers_obtain_every_stored_event_in_any_order_of_changes_and_frames() {
    for seed in 0..20_000 {
        let (mut model, mut rng) = (Model::default(), StdRng::seed_from_u64(seed));
        model.is_replicating = seed % 2 == 1;
        for holder in &mut model.holders {
            holder.unreported = Some(Digest::default());
            holder.events.extend((0..rng.random_range(0..3)).map(|_| draw_event(&mut rng)));
        }
        model.recent_events.extend((0..rng.random_range(0..4)).map(|_| draw_event(&mut rng)));
        model.ledger.set_holders((0..HOLDER_COUNT).map(to_peer), model.now);
        for _ in 0..rng.random_range(0..60) {
            let index = rng.random_range(0..HOLDER_COUNT);
            match rng.random_range(0..13) {
                0 => {
                    model.subscribers.push(Subscriber::default());
                    model.compare(model.subscribers.len() - 1, index);
                }
                1..4 => model.store_event(index, draw_event(&mut rng), rng.random_bool(0.7)),
                4 => model.send_first_digest(index),
                5..7 => model.answer_query(index),
                7..11 => model.receive_frame(index),
                11 if rng.random_bool(0.3) => model.reconnect_holder(index),
                _ => model.advance(Duration::from_millis(rng.random_range(0..2000))),
            }
        }
        // The holders usually converge, which is when a missed change can no longer be seen.
        let all_events = BTreeSet::from_iter(model.holders.iter().flat_map(|it| it.events.clone()));
        for index in (0..HOLDER_COUNT).filter(|_| !seed.is_multiple_of(4)) {
            all_events.iter().for_each(|id| model.store_event(index, *id, rng.random()));
        }
        for _ in 0..4 {
            for index in (0..HOLDER_COUNT).cycle().take(30 * HOLDER_COUNT) {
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
