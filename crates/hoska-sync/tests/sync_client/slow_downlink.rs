//! What a device downloads while the edge's live events are queued for its slow downlink.

use std::time::Duration;

use crate::history::History;
use crate::sealing::{add_author, seal_draft};
use crate::world::{LinkProfile, PROMISE, World};

/// Messages at this interval take about 40% of the receiver's link.
const STEADY_INTERVAL: Duration = Duration::from_millis(125);

struct Burst {
    world: World,
    history: History,
    sender: usize,
    receiver: usize,
}

impl Burst {
    /// Sends 240 messages within 2 s, which take the receiver's link about 12 s.
    fn start() -> Self {
        let (mut world, history) = (World::new(3), History::new(1, 10));
        let sender = world.add_sender(&history);
        let receiver = add_author(&mut world, LinkProfile::new(450, 56, 24), &history, 0);
        world.devices[receiver].queue_idle_times = Some(Default::default());
        world.run_for(2 * PROMISE);
        let mut burst = Self { world, history, sender, receiver };
        burst.send_messages(240, Duration::from_millis(8));
        burst
    }

    fn send_messages(&mut self, count: usize, interval: Duration) {
        for _ in 0..count {
            let events = self.history.add_messages(1);
            self.world.get_store(self.sender).queue_uploads(&events);
            self.world.run_for(interval);
        }
    }

    /// Waits until the link is idle, and returns how many events have crossed it twice.
    fn count_duplicates(&mut self) -> usize {
        self.world.wait_for_history(self.receiver, &self.history, 6 * PROMISE);
        self.world.run_for(2 * PROMISE);
        self.world.devices[self.receiver].store.duplicate_count
    }

    /// Seals a draft after the edge's lease has expired in its queue, and returns the number of
    /// handshakes and of the events that have arrived until 2 s later.
    fn seal_late_draft(&mut self) -> (usize, usize) {
        let read_counts = |burst: &Self| {
            let relays = burst.world.relays.iter();
            let handshake_count: usize = relays.map(|relay| relay.handshake_count).sum();
            (handshake_count, burst.world.devices[burst.receiver].store.events.len())
        };
        self.send_messages(70, STEADY_INTERVAL);
        let old_counts = read_counts(self);
        seal_draft(&mut self.world, self.receiver, self.history.topic, PROMISE);
        self.world.run_for(Duration::from_secs(2));
        let new_counts = read_counts(self);
        (new_counts.0 - old_counts.0, new_counts.1 - old_counts.1)
    }
}

#[test]
fn round_does_not_download_the_queue_of_the_edge_again() {
    let mut burst = Burst::start();
    burst.send_messages(15, STEADY_INTERVAL);
    burst.world.get_store(burst.receiver).mark_stale(burst.history.topic);
    burst.send_messages(100, STEADY_INTERVAL);
    let duplicate_count = burst.count_duplicates();
    assert!(duplicate_count <= burst.history.events.len() / 4, "{duplicate_count} duplicates");
}

#[test]
fn fetches_of_announced_events_stay_within_their_budget_behind_the_queue_of_the_edge() {
    let mut burst = Burst::start();
    burst.send_messages(90, STEADY_INTERVAL);
    let duplicate_count = burst.count_duplicates();
    assert!(duplicate_count <= burst.history.events.len() / 4, "{duplicate_count} duplicates");
}

#[test]
fn standby_with_a_lease_stays_connected_and_downloads_while_the_edge_is_replaced() {
    let (handshake_count, event_count) = Burst::start().seal_late_draft();
    assert_eq!(handshake_count, 1);
    // The link carries about 20 events per second.
    assert!(event_count >= 36, "{event_count} events");
}
