//! Tracks the events that this edge has delivered and that some home has not pushed.
//!
//! Replication normally completes them within seconds. If their source fails first, the remaining
//! homes still claim to be complete, and only the subscribers can upload them again. Resyncing every
//! topic of the failed relay would do, but would make a whole fleet compare after each failure.

use std::collections::{BTreeSet, HashMap};

use hoska_wire::placement::get_partition;
use hoska_wire::{EventId, RelayId, Topic};

use super::Router;

/// About 4 MiB. Beyond it, a late push can no longer prevent a resync.
const MAX_EVENT_COUNT: usize = 50_000;

/// One bit for each home of a topic, by rank.
type HomeSet = u8;

#[derive(Default)]
pub(super) struct UnderReplication {
    /// With the homes that have pushed each event.
    events: HashMap<EventId, (Topic, HomeSet)>,
    /// The values of `events` whose IDs were forgotten.
    older_events: BTreeSet<(Topic, HomeSet)>,
    /// The responsive and available relays at the last change of the routes.
    working_relays: BTreeSet<RelayId>,
}

impl UnderReplication {
    /// Call it when the directory changes, and with it the ranks.
    pub fn forget_sources(&mut self) {
        let events = std::mem::take(&mut self.events).into_values();
        let events = events.chain(std::mem::take(&mut self.older_events));
        self.older_events = events.map(|(topic, _)| (topic, 0)).collect();
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        let range = (topic, 0)..=(topic, HomeSet::MAX);
        self.older_events.extract_if(range, |_| true).for_each(drop);
    }
}

impl Router {
    pub(super) fn record_push(
        &mut self,
        source: RelayId,
        topic: Topic,
        ids: impl Iterator<Item = EventId>,
    ) {
        let homes = self.topology.get_homes(get_partition(&topic));
        let (source, all_homes) =
            (select_homes(homes, |home| *home == source), select_homes(homes, |_| true));
        let UnderReplication { events, older_events, .. } = &mut self.under_replication;
        for id in ids {
            let (_, sources) = events.entry(id).or_insert((topic, 0));
            *sources |= source;
            if *sources == all_homes {
                events.remove(&id);
            } else if events.len() >= MAX_EVENT_COUNT {
                let values = std::mem::take(events).into_values();
                older_events.extend(values.filter(|(topic, _)| self.deliveries.has_topic(*topic)));
            }
        }
    }

    /// Returns the topics with an event that a working home lacks, and that may have come from a
    /// relay that has failed since the last call.
    pub(super) fn take_under_replicated_topics(&mut self) -> BTreeSet<Topic> {
        let relays =
            self.topology.directory().relays.iter().filter_map(|it| self.find_peer(&it.id));
        let working_relays: BTreeSet<RelayId> = relays
            .filter(|(peer, state)| state.is_available && self.is_responsive(*peer))
            .map(|(peer, _)| peer.id)
            .collect();
        let (state, mut topics) = (&mut self.under_replication, BTreeSet::new());
        let failed_relays = &state.working_relays - &working_relays;
        if !failed_relays.is_empty() {
            let is_affected = |&(topic, sources): &(Topic, HomeSet)| {
                let homes = self.topology.get_homes(get_partition(&topic));
                let [failed, working] = [&failed_relays, &working_relays]
                    .map(|relays| select_homes(homes, |home| relays.contains(home)));
                working & !sources != 0 && (sources == 0 || sources & failed != 0)
            };
            let events = state.events.extract_if(|_, event| is_affected(event)).map(|it| it.1);
            let events = events.chain(state.older_events.extract_if(.., is_affected));
            topics.extend(events.map(|(topic, _)| topic));
        }
        state.working_relays = working_relays;
        topics
    }
}

fn select_homes(homes: &[RelayId], is_selected: impl Fn(&RelayId) -> bool) -> HomeSet {
    homes.iter().enumerate().map(|(rank, home)| HomeSet::from(is_selected(home)) << rank).sum()
}
