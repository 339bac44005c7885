//! Compares the trackers with and without the shortcut of [`InFlightEvents`].

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::Digest;
use hoska_wire::signature::PublicKey;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const REPLICA_COUNT: usize = 3;
const STATUS: ReplicaStatus = ReplicaStatus::Isolated;

fn to_peer(index: usize) -> Peer {
    Peer { id: PublicKey([index as u8; 32]), link: None }
}

fn add_topic(trackers: &mut Topics, topic: Topic, now: Time) {
    trackers.set_shards(topic, 1, (0..REPLICA_COUNT).map(to_peer), now);
    trackers.edit(topic, |tracker| {
        (0..REPLICA_COUNT)
            .for_each(|it| tracker.record_digest(to_peer(it), Digest::default(), now));
    });
}

#[test]
fn trackers_report_the_same_as_if_they_saw_every_mention() {
    let (mut shortcut_count, mut checkpoint_count) = (0, 0);
    for seed in 0..3000 {
        let (mut rng, mut now) = (StdRng::seed_from_u64(seed), Time::ZERO);
        let topics = [1, 2].map(|byte| Topic([byte; 32]));
        let mut both: [Topics; 2] = Default::default();
        for trackers in &mut both {
            topics.into_iter().for_each(|topic| add_topic(trackers, topic, now));
        }
        let (mut recent_ids, mut digests) = (BTreeSet::new(), [[Digest::default(); 4]; 2]);
        for round in 0..12 {
            now += Duration::from_millis(rng.random_range(0..2500));
            let [actual, expected] = both.each_mut().map(|it| it.advance(|_, _| STATUS, now));
            assert_eq!(actual, expected, "seed {seed}");
            checkpoint_count += actual.len();
            // Mostly each replica names each event once. Index 3 is outside the route.
            let mut mentions = Vec::from_iter((0..4u8).flat_map(|it| [(it, 0), (it, 1), (it, 2)]));
            mentions.retain(|_| rng.random_bool(0.98));
            mentions.extend(rng.random_bool(0.1).then(|| (0, rng.random_range(0..4))));
            while !mentions.is_empty() {
                let (number, index) = mentions.swap_remove(rng.random_range(0..mentions.len()));
                let id = EventId(*blake3::hash(&[round, number]).as_bytes());
                let topic_index = usize::from((number % 2 == 1) ^ rng.random_bool(0.005));
                let (topic, replica) = (topics[topic_index], to_peer(index));
                let is_push =
                    (index == usize::from(number) % REPLICA_COUNT) ^ rng.random_bool(0.03);
                let is_new = is_push && rng.random_bool(0.98) && recent_ids.insert(id);
                let is_awaited = || !recent_ids.contains(&id);
                let mention = match (is_push, is_new) {
                    (true, true) => Mention::NewPush,
                    (true, false) => Mention::OtherPush,
                    (false, _) => Mention::Announcement(&is_awaited),
                };
                let slot = (index < REPLICA_COUNT)
                    .then_some(Slot { index: index as u8, replica_count: REPLICA_COUNT as u8 });
                assert_eq!(
                    both[0].record_mention((topic, id), (replica, slot), mention, now),
                    both[1].record_mention((topic, id), (replica, None), mention, now),
                    "seed {seed}"
                );
                shortcut_count += usize::from(!both[0].by_topic[&topic].is_active);
                digests[topic_index][index] += id;
                let digest = digests[topic_index][index];
                match rng.random_range(0..200) {
                    0..3 => both.iter_mut().for_each(|trackers| {
                        trackers.edit(topic, |it| it.record_digest(replica, digest, now));
                    }),
                    3..6 => {
                        let compare = |it: &mut DigestTracker| {
                            it.record_comparison(to_peer((index + 1) % 3), 0, |_| STATUS)
                        };
                        assert_eq!(both[0].edit(topic, compare), both[1].edit(topic, compare));
                    }
                    6 => {
                        digests[topic_index] = Default::default();
                        for trackers in &mut both {
                            trackers.set_shards(topic, 0, [].into_iter(), now);
                            add_topic(trackers, topic, now);
                        }
                    }
                    _ => {}
                }
            }
        }
    }
    assert!(
        shortcut_count > 50_000 && checkpoint_count > 1000,
        "{shortcut_count}, {checkpoint_count}"
    );
}
