//! Decides which of the relays that are reported as unreachable the device dials, and how often.
//!
//! Such a relay has usually failed, but it may be on another side of a partition, and the whole fleet
//! gets the same report. So only the relays of the device's own partitions matter, and while each of
//! those has a read quorum, the device only probes them: one short attempt at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::placement::{FALLBACK_COUNT, REPLICA_COUNT, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{RelayEntry, RelayId, Topic};

use super::{Links, MAIN_CONNECTION_COUNT};
use crate::dialer::{ATTEMPT_STAGGER, MAX_ATTEMPT_COUNT, Need};
use crate::link::{MIN_TIMEOUT, Phase, Purpose};
use crate::{ConnectionId, Time};

/// A primary replica that no connection reaches has usually failed, and is dialed only if that
/// lasts.
const FAILED_PRIMARY_DELAY: Duration = Duration::from_secs(3);
/// A relay that returns links to its peers within this time, which ends their reports.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// A device waits for that at most once in this period, however many relays return.
const MIN_RETURN_INTERVAL: Duration = Duration::from_secs(20);
/// Twice those of a handshake.
const PROBE_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct UnreachableRelays {
    /// Those of the edge and of the standby at the last update.
    reports: Vec<Vec<RelayId>>,
    /// The relays that could save an event of a subscribed topic without the edge or the standby,
    /// because it reaches neither them nor a further relay of that partition.
    split_relays: BTreeSet<RelayId>,
    /// The primary replicas that at most one connection reaches. If the edge or the standby is a
    /// dishonest primary replica of the same topic, it withholds their events from the device and
    /// from the third primary replica.
    cut_primaries: BTreeSet<RelayId>,
    /// Whether the edge or the standby reaches no read quorum of a subscribed topic.
    pub lacks_quorum: bool,
    /// `None` while the connections reach every relay.
    pub update_time: Option<Time>,
    /// The start of the latest probe of each relay.
    probe_times: BTreeMap<RelayId, Time>,
    /// The probes since a further relay has mattered or has become a listener.
    probe_count: usize,
    /// Whether the latest probe follows failed ones, apart from those that follow each other at once.
    is_probe_repeated: bool,
    /// No probe starts earlier.
    min_probe_time: Time,
    /// When a repeated probe has last been answered and discarded.
    return_time: Option<Time>,
}

impl UnreachableRelays {
    pub fn contains(&self, relay: &RelayId) -> bool {
        self.split_relays.contains(relay) || self.cut_primaries.contains(relay)
    }

    /// Probes every relay again without a delay.
    pub fn restart_probes(&mut self) {
        self.probe_times.clear();
        (self.probe_count, self.min_probe_time) = (0, Time::ZERO);
    }

    /// Records that a probe has reached its relay, and returns whether to listen there. One that earlier
    /// probes have missed has just returned. Its peers are about to reach it too, so the fleet would
    /// compare every topic there for nothing.
    pub fn record_answered_probe(&mut self, now: Time) -> bool {
        self.restart_probes();
        let is_return = self.is_probe_repeated
            && self.return_time.is_none_or(|time| now >= time + MIN_RETURN_INTERVAL);
        if is_return {
            (self.return_time, self.min_probe_time) = (Some(now), now + RETURN_DELAY);
        }
        !is_return
    }
}

impl Links {
    /// Applies the reports of the connections to the subscribed `topics`.
    pub(super) fn update_unreachable_relays(
        &mut self,
        topics: impl Iterator<Item = Topic>,
        now: Time,
    ) {
        let relays = BTreeSet::from_iter(self.iter_reported_relays().copied());
        if relays.is_empty() {
            self.unreachable = UnreachableRelays::default();
            return;
        }
        // Connections report a failed relay closer together than the shorter delay.
        let is_reached = relays.iter().any(|relay| self.is_reached(relay, now));
        let next_time = now + if is_reached { MIN_TIMEOUT } else { FAILED_PRIMARY_DELAY };
        let update_time = self.unreachable.update_time.map_or(next_time, |it| it.min(next_time));
        let is_due = now >= update_time;
        self.unreachable.update_time = Some(if is_due { next_time } else { update_time });

        let main_links = self.iter_subscribed().take(MAIN_CONNECTION_COUNT);
        let (connected, reports): (Vec<_>, Vec<_>) =
            main_links.map(|(_, link)| (link.relay, link.unreachable_relays.clone())).unzip();
        if !is_due && reports == self.unreachable.reports {
            return;
        }
        let (mut split_relays, mut cut_primaries) = (BTreeSet::new(), BTreeSet::new());
        let mut lacks_quorum = false;
        for partition in BTreeSet::from_iter(topics.map(|topic| get_partition(&topic))) {
            let placement = self.directory.get_placement(partition);
            for report in &reports {
                let storing_relays =
                    placement.ranking().iter().take(REPLICA_COUNT + FALLBACK_COUNT);
                let missing = Vec::from_iter(storing_relays.filter(|id| report.contains(id)));
                if missing.len() >= SAVED_RECEIPT_COUNT {
                    split_relays.extend(missing);
                }
                let reached = placement.replicas().iter().filter(|id| !report.contains(id));
                lacks_quorum |= reached.count() < placement.quorums().read;
            }
            if placement.primaries().iter().any(|id| connected.contains(id)) {
                cut_primaries.extend(placement.primaries().iter().filter(|id| relays.contains(id)));
            }
        }
        let state = &mut self.unreachable;
        if !is_due {
            cut_primaries.clone_from(&state.cut_primaries);
        }
        if !split_relays.union(&cut_primaries).all(|relay| state.contains(relay)) {
            state.probe_count = 0;
        }
        (state.split_relays, state.cut_primaries) = (split_relays, cut_primaries);
        (state.reports, state.lacks_quorum) = (reports, lacks_quorum);
    }

    /// Returns whether events of a subscribed topic can be saved without the relay of `connection`.
    pub(super) fn is_partitioned(&self, connection: Option<ConnectionId>) -> bool {
        let report = connection.iter().flat_map(|id| &self.links[id].unreachable_relays);
        let split_relays = report.filter(|id| self.unreachable.split_relays.contains(id));
        split_relays.count() >= SAVED_RECEIPT_COUNT
    }

    /// Returns the relay for the next probe, and its time. The relays take turns. Only the first few
    /// probes follow each other at once.
    pub(super) fn select_relay_probe(&self, now: Time) -> Option<(&RelayEntry, Time)> {
        let state = &self.unreachable;
        if state.lacks_quorum
            || !self.has_working_standby(now)
            || self.links.values().any(|link| link.purpose == Purpose::Probe)
        {
            return None;
        }
        let relays = state.split_relays.union(&state.cut_primaries);
        let relays = Vec::from_iter(relays.filter(|relay| self.needs_listener(relay, now)));
        let oldest_time = relays.iter().map(|relay| state.probe_times.get(relay)).min()?;
        let time = match state.probe_times.values().max() {
            Some(last_time) if state.probe_count >= relays.len().min(MAX_ATTEMPT_COUNT) => {
                now.max(self.dialer.get_probe_time(*last_time))
            }
            _ => now.max(state.min_probe_time),
        };
        let is_next = |entry: &RelayEntry| {
            relays.contains(&&entry.id) && state.probe_times.get(&entry.id) == oldest_time
        };
        self.dialer.select_relay(Need::Urgent, 0, is_next, |_| (false, false), time)
    }

    pub(super) fn start_relay_probe(&mut self, now: Time) {
        if let Some((entry, _)) = self.select_relay_probe(now).filter(|(_, time)| now >= *time) {
            let entry = entry.clone();
            let state = &mut self.unreachable;
            state.is_probe_repeated = state.probe_times.insert(entry.id, now).is_some()
                || state.probe_count >= MAX_ATTEMPT_COUNT;
            state.probe_count += 1;
            // An idle connection carries a new report only with its next frame.
            if !std::mem::take(&mut state.min_probe_time).is_zero() {
                let links = self.links.iter_mut().filter(|(id, _)| self.subscribed.contains(id));
                links.for_each(|(_, link)| link.send_ping(now));
            }
            self.open_link(entry, Purpose::Probe, now);
        }
    }

    /// A paused relay accepts connections, so this also bounds the time until the end of the handshake.
    pub(super) fn get_relay_probe_timeout(&self) -> Duration {
        self.get_trial_timeout(PROBE_ROUND_TRIP_COUNT).max(ATTEMPT_STAGGER) + self.get_queue_delay()
    }

    /// Returns whether a connection that still responds has reported `relay`.
    pub(super) fn is_reported(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed()
            .any(|(_, link)| link.is_responsive(now) && !link.reaches_relay(relay))
    }

    fn is_reached(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed().any(|(_, link)| {
            link.phase == Phase::Welcomed && link.is_responsive(now) && link.reaches_relay(relay)
        })
    }
}
