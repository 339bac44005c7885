//! Notices a silent relay within tens of milliseconds.
//!
//! Each relay probes only its neighbours on a ring, so the cost does not grow with the network. A
//! watcher whose probe is overdue sends an alarm to all, and each of them probes that relay itself.
//! A suspicion therefore always rests on the silence of the own link, and a false alarm or a lie
//! costs one probe. Only the response to a probe ends a suspicion, so a link that works in one
//! direction does not flap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::{RelayPrefix, to_relay_prefix};
use hoska_wire::{Directory, RelayId};

use super::link::SILENCE_TIMEOUT;
use super::{PeerEvent, Peers};
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::PeerFrame;

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Every link is probed to measure its round trip. The interval grows with the number of links, so
/// that the rate of these probes does not.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
const MEASUREMENT_INTERVAL_PER_LINK: Duration = Duration::from_millis(100);
/// The least time by which a timeout exceeds the shortest round trip.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(20);
/// The longest recent delay of a response halves in this time.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);
/// A check that is later than this shows that this relay has stalled, and may have unread input.
const MAX_CHECK_LATENESS: Duration = Duration::from_millis(15);
/// The links that are neither watched nor under an alarm take turns.
const LINKS_PER_CHECK: usize = 16;
const WATCHED_SUCCESSOR_COUNT: usize = 2;
const WATCHED_PREDECESSOR_COUNT: usize = 1;

pub(super) struct Detector {
    suspected_relays: BTreeSet<RelayId>,
    /// The other relays, from this one's successor to its predecessor.
    ring: Vec<RelayId>,
    /// The last one that has had its turn.
    ring_index: usize,
    /// The relays with an alarm that the next check must confirm.
    alarmed_relays: BTreeSet<RelayId>,
    next_check: Time,
    /// No silence before this time counts.
    last_stall: Time,
}

/// The probes of one link.
#[derive(Default)]
pub(super) struct Probes {
    /// The start of the latest probe.
    last_sent: Option<Time>,
    serial: u8,
    /// When it was last sent to a suspected relay.
    repeat_time: Time,
    is_outstanding: bool,
    /// When an alarm was sent or received, if the link has been silent since.
    alarm_time: Option<Time>,
    min_round_trip: Option<Duration>,
    /// The most by which a recent round trip exceeded the shortest, and when.
    peak_delay: (Duration, Time),
}

impl Probes {
    fn get_peak_delay(&self, now: Time) -> Duration {
        let (delay, time) = self.peak_delay;
        delay.div_f64(1.0 + (now - time).div_duration_f64(DELAY_HALF_LIFE).powi(2))
    }

    fn get_timeout(&self, now: Time) -> Duration {
        let margin = MIN_TIMEOUT_MARGIN.max(2 * self.get_peak_delay(now));
        self.min_round_trip.map_or(SILENCE_TIMEOUT, |round_trip| round_trip + margin)
    }

    /// Returns true if `serial` is that of the outstanding probe.
    fn record_response(&mut self, serial: u8, now: Time) -> bool {
        let is_expected = self.is_outstanding && serial == self.serial;
        let Some(sent_at) = self.last_sent.filter(|_| is_expected) else { return false };
        self.is_outstanding = false;
        let round_trip = now - sent_at;
        let min_round_trip = self.min_round_trip.map_or(round_trip, |it| it.min(round_trip));
        self.min_round_trip = Some(min_round_trip);
        let delay = (round_trip - min_round_trip).min(SILENCE_TIMEOUT / 2);
        if delay > self.get_peak_delay(now) {
            self.peak_delay = (delay, now);
        }
        true
    }

    pub fn record_input(&mut self) {
        self.alarm_time = None;
    }

    /// Returns the outstanding probe, or starts one.
    fn build_frame(&mut self, now: Time) -> PeerFrame {
        if !std::mem::replace(&mut self.is_outstanding, true) {
            (self.last_sent, self.serial) = (Some(now), self.serial.wrapping_add(1));
        }
        PeerFrame::Probe(self.serial)
    }
}

impl Detector {
    pub fn new(directory: &Directory, own_id: RelayId, now: Time) -> Self {
        let ring = build_ring(directory, own_id);
        let (suspected_relays, alarmed_relays, ring_index) = Default::default();
        Self {
            suspected_relays,
            ring,
            ring_index,
            alarmed_relays,
            next_check: now,
            last_stall: now,
        }
    }

    pub fn set_directory(&mut self, directory: &Directory, own_id: RelayId) {
        self.ring = build_ring(directory, own_id);
        self.suspected_relays.retain(|id| self.ring.contains(id));
    }

    fn get_measurement_interval(&self) -> Duration {
        MIN_MEASUREMENT_INTERVAL.max(MEASUREMENT_INTERVAL_PER_LINK * self.ring.len() as u32)
    }

    /// Returns the relays that every check covers, and the next few of the others.
    fn select_checked_relays(&mut self, watched_relays: &[RelayId]) -> BTreeSet<RelayId> {
        let mut ids = std::mem::take(&mut self.alarmed_relays);
        ids.extend(watched_relays.iter().chain(&self.suspected_relays));
        for _ in 0..LINKS_PER_CHECK.min(self.ring.len()) {
            self.ring_index = (self.ring_index + 1) % self.ring.len();
            ids.insert(self.ring[self.ring_index]);
        }
        ids
    }

    /// Skips suspected relays, so a relay whose watchers have failed gets new ones.
    fn list_watched_relays(&self) -> Vec<RelayId> {
        let ring = self.ring.iter().filter(|id| !self.suspected_relays.contains(id)).copied();
        let predecessors = ring.clone().rev().take(WATCHED_PREDECESSOR_COUNT);
        ring.take(WATCHED_SUCCESSOR_COUNT).chain(predecessors).collect()
    }
}

/// Spreads the relays of each zone evenly, so that neighbours are in different zones where possible.
fn build_ring(directory: &Directory, own_id: RelayId) -> Vec<RelayId> {
    let mut zones: BTreeMap<&str, BTreeSet<RelayId>> = BTreeMap::new();
    for relay in &directory.relays {
        zones.entry(&relay.zone).or_default().insert(relay.id);
    }
    let mut positions = Vec::new();
    for (zone, ids) in &zones {
        let to_position = |index: usize| ((2 * index + 1) << 16) / ids.len();
        positions.extend(ids.iter().enumerate().map(|(index, id)| (to_position(index), zone, *id)));
    }
    positions.sort();
    let mut ring = Vec::from_iter(positions.into_iter().map(|(_, _, id)| id));
    let Some(own_index) = ring.iter().position(|id| *id == own_id) else { return Vec::new() };
    ring.rotate_left(own_index);
    ring.split_off(1)
}

impl Peers {
    /// Returns true if the relay `id` has no link, or has probably failed. That can be wrong, so it
    /// may cause duplicates, and must never decide what counts toward a quorum.
    pub fn is_suspected(&self, id: &RelayId) -> bool {
        self.detector.suspected_relays.contains(id)
    }

    /// Returns true if other relays should do the work of the relay `id`. A relay that suspects most
    /// others is more likely cut off or overloaded itself, and takes over nothing.
    pub fn is_bypassed(&self, id: &RelayId) -> bool {
        let Detector { suspected_relays, ring, .. } = &self.detector;
        suspected_relays.contains(id) && 2 * suspected_relays.len() <= ring.len() + 1
    }

    /// Lists the bypassed relays, each with the last time at which it has sent anything. That is `now`
    /// for one without a link.
    pub fn list_bypassed_relays(&self, now: Time) -> BTreeMap<RelayPrefix, Time> {
        let add_time = |id| {
            let link = self.admitted.get(id).and_then(|connection| self.links.get(*connection));
            (to_relay_prefix(id), link.map_or(now, |link| link.last_received))
        };
        self.suspected_relays().iter().filter(|id| self.is_bypassed(id)).map(add_time).collect()
    }

    pub fn suspected_relays(&self) -> &BTreeSet<RelayId> {
        &self.detector.suspected_relays
    }

    /// Returns when [`Self::detect_failures`] next has work.
    pub fn get_check_time(&self) -> Time {
        if self.detector.ring.is_empty() { Time::MAX } else { self.detector.next_check }
    }

    /// Sends the probes and alarms that are due, and suspects the relays that stay silent.
    pub fn detect_failures(&mut self, now: Time) {
        let Some(lateness) = now.checked_sub(self.get_check_time()) else { return };
        if lateness > MAX_CHECK_LATENESS {
            self.detector.last_stall = now;
        }
        self.detector.next_check = now + CHECK_INTERVAL;
        let watched_relays = self.detector.list_watched_relays();
        for id in self.detector.select_checked_relays(&watched_relays) {
            if self.is_suspected(&id) {
                self.probe_suspected_relay(id, now);
            } else if self.check_link(id, watched_relays.contains(&id), now) {
                self.set_suspected(id, true);
            }
        }
    }

    /// Probes the relay `id` again if it has sent anything since the last time.
    fn probe_suspected_relay(&mut self, id: RelayId, now: Time) {
        let connection = self.admitted.get(&id).copied();
        if let Some(link) = connection.and_then(|connection| self.links.get_mut(connection))
            && link.last_received > link.probes.repeat_time
        {
            link.probes.repeat_time = now;
            let frame = link.probes.build_frame(now);
            self.send_frame(Peer { id, link: connection }, frame);
        }
    }

    /// Returns true if the relay `id` should be suspected.
    fn check_link(&mut self, id: RelayId, is_watched: bool, now: Time) -> bool {
        let connection = self.admitted.get(&id).copied();
        let Some(link) = connection.and_then(|connection| self.links.get_mut(connection)) else {
            return !self.is_starting;
        };
        let (probes, last_stall) = (&mut link.probes, self.detector.last_stall);
        let allowance = self.pressure.get_silence_allowance();
        let (silence_start, timeout) =
            (link.last_received.max(last_stall), probes.get_timeout(now) + allowance);
        if now > silence_start + SILENCE_TIMEOUT + allowance {
            return true;
        }
        if let Some(alarm_time) = probes.alarm_time {
            let deadline = alarm_time.max(last_stall) + timeout;
            if now < deadline {
                self.detector.alarmed_relays.insert(id);
                self.detector.next_check = self.detector.next_check.min(deadline);
            }
            return now >= deadline;
        }
        if let Some(sent_at) = probes.last_sent.filter(|_| probes.is_outstanding) {
            if now >= sent_at.max(silence_start) + timeout {
                self.raise_alarm(id, is_watched, now);
            }
        } else if (is_watched && now >= link.last_received + timeout / 2)
            || probes
                .last_sent
                .is_none_or(|time| now >= time + self.detector.get_measurement_interval())
        {
            let frame = probes.build_frame(now);
            self.send_frame(Peer { id, link: connection }, frame);
        }
        false
    }

    fn raise_alarm(&mut self, id: RelayId, is_watched: bool, now: Time) {
        if is_watched {
            let others = Vec::from_iter(self.iter_linked().filter(|peer| peer.id != id));
            self.send_to_all(others, PeerFrame::Alarm(id));
        }
        self.confirm_alarm(id, now);
    }

    /// Probes the relay `id`, which is suspected unless it sends anything within a timeout.
    pub(super) fn confirm_alarm(&mut self, id: RelayId, now: Time) {
        let connection = self.admitted.get(&id).copied();
        let link = connection.and_then(|connection| self.links.get_mut(connection));
        let Some(probes) = link.map(|it| &mut it.probes).filter(|it| it.alarm_time.is_none())
        else {
            return;
        };
        probes.alarm_time = Some(now);
        self.detector.alarmed_relays.insert(id);
        self.detector.next_check = self.detector.next_check.min(now + probes.get_timeout(now));
        if !probes.is_outstanding {
            let frame = probes.build_frame(now);
            self.send_frame(Peer { id, link: connection }, frame);
        }
    }

    pub(super) fn handle_probe_response(&mut self, peer: Peer, serial: u8, now: Time) {
        let link = peer.link.and_then(|connection| self.links.get_mut(connection));
        if link.is_some_and(|link| link.probes.record_response(serial, now)) {
            self.set_suspected(peer.id, false);
        }
    }

    pub(super) fn set_suspected(&mut self, id: RelayId, is_suspected: bool) {
        let Detector { suspected_relays, ring, .. } = &mut self.detector;
        let has_changed = match is_suspected {
            true => ring.contains(&id) && suspected_relays.insert(id),
            false => suspected_relays.remove(&id),
        };
        if has_changed {
            self.context.metrics.suspicions.inc_by(is_suspected.into());
            self.events.push_back(PeerEvent::Suspicion { id, is_suspected });
            self.has_changed = true;
        }
    }
}
