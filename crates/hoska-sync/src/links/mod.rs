//! Keeps an edge and a standby connected.

mod attempts;
mod failover;
mod heartbeats;
mod listeners;
mod overload;
mod queue_delay;
mod rebalance;
mod routes;
mod suspicion;
mod unreachable;

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION, Refusal, RelayFrame};
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId, Topic, codec};
use rand::rngs::StdRng;

use self::failover::Probe;
use self::listeners::Demand;
use self::queue_delay::QueueMeter;
use self::rebalance::Rebalancer;
use self::unreachable::UnreachableRelays;
use crate::backoff::RecentCount;
use crate::dialer::{ABANDON_TIMEOUT, Dialer};
use crate::link::{FAULT_MEMORY, Link, Phase, Purpose};
use crate::ranked_directory::RankedDirectory;
use crate::{ConnectionId, Time, Transport};

/// The edge and the standby.
const MAIN_CONNECTION_COUNT: usize = 2;
/// Ends a silent connection while no other answers. TCP stalls this long on a lossy link.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A listener outlasts its use by this much, so that a fault which recurs costs one handshake.
const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Links {
    pub is_offline: bool,
    pub is_low_power: bool,
    pub failover_count: u64,
    /// How long input has recently waited for this device to read it.
    pub local_delay: Duration,
    pub sent_bytes: u64,
    pub last_error: Option<String>,
    pub is_credential_refused: bool,
    links: BTreeMap<ConnectionId, Link>,
    /// The edge, the standby, and then the listeners.
    subscribed: Vec<ConnectionId>,
    probe: Option<Probe>,
    queue_meter: QueueMeter,
    demand: Demand,
    unreachable: UnreachableRelays,
    directory: RankedDirectory,
    dialer: Dialer,
    rebalancer: Rebalancer,
    /// The first relays that were dialed since [`Self::expedite_attempts`].
    awaited_relays: Option<Vec<RelayId>>,
    /// The relays that have closed a connection before its `Welcome` since the device was last admitted,
    /// each with the earliest time of its first retry.
    refusing_relays: BTreeMap<RelayId, Time>,
    pub credential: Credential,
    /// The failovers from an edge that still responded.
    suspicions: RecentCount,
    next_id: u64,
    opened: Vec<(ConnectionId, RelayEntry)>,
    closed: Vec<ConnectionId>,
}

impl Links {
    pub fn new(network: &Network, inbox: Topic, rng: StdRng) -> Self {
        let mut links = Self {
            is_offline: false,
            is_low_power: false,
            failover_count: 0,
            local_delay: Duration::ZERO,
            sent_bytes: 0,
            last_error: None,
            is_credential_refused: false,
            links: BTreeMap::new(),
            subscribed: Vec::new(),
            probe: None,
            queue_meter: QueueMeter::default(),
            demand: Demand::new(),
            unreachable: UnreachableRelays::default(),
            directory: RankedDirectory::default(),
            dialer: Dialer::new(inbox, rng),
            rebalancer: Rebalancer::new(inbox),
            awaited_relays: None,
            refusing_relays: BTreeMap::new(),
            credential: network.credential.clone(),
            suspicions: RecentCount::new(FAULT_MEMORY),
            next_id: 0,
            opened: Vec::new(),
            closed: Vec::new(),
        };
        links.adopt_directory(network);
        links
    }

    pub fn edge(&self) -> Option<ConnectionId> {
        self.subscribed.first().copied()
    }

    pub fn standby(&self) -> Option<ConnectionId> {
        self.subscribed.get(1).copied()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Link> {
        self.links.get(&connection)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Link> {
        self.links.get_mut(&connection)
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn is_listed(&self, relay: &RelayId) -> bool {
        self.directory.find_relay(relay).is_some()
    }

    /// Returns true if `network` has a new credential, whose key must be the same.
    pub fn adopt_credential(&mut self, network: &Network) -> bool {
        let is_new = network.credential.signature != self.credential.signature;
        if is_new {
            (self.credential, self.is_credential_refused) = (network.credential.clone(), false);
            self.adopt_directory(network);
        }
        is_new
    }

    pub fn adopt_directory(&mut self, network: &Network) {
        match network.verify_directory() {
            Ok(directory) => {
                self.dialer.adopt_directory(directory);
                self.rebalancer.preferred_relays = self.dialer.list_preferred_relays();
                self.directory = RankedDirectory::new(directory.clone());
                for link in self.links.values_mut() {
                    link.is_serving =
                        directory.find_relay(&link.relay).is_some_and(|entry| !entry.is_draining);
                }
            }
            Err(error) => self.last_error = Some(format!("relay directory is invalid: {error}")),
        }
    }

    /// Returns the frames that `bytes` complete, also those of other connections that have offered
    /// the same envelope.
    pub fn receive(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
        now: Time,
    ) -> Vec<RelayFrame> {
        if self.edge() == Some(connection) {
            let auditors =
                self.links.iter_mut().filter(|(id, _)| self.subscribed[1..].contains(id));
            auditors
                .for_each(|(_, link)| link.has_overlapped_edge |= link.phase != Phase::Connected);
        }
        self.record_late_bytes(connection, now);
        let Some(link) = self.links.get_mut(&connection) else { return Vec::new() };
        if link.phase == Phase::Connecting {
            (link.phase, link.last_progress) = (Phase::Accepted, now);
            self.handle_accepted(connection, now);
            return Vec::new();
        }
        let frames = match link.receive(bytes, now) {
            Ok(frames) => frames,
            Err(error) => {
                self.fail_link(connection, &error.to_string(), now);
                return Vec::new();
            }
        };
        let has_passed_trial = link.purpose == Purpose::Trial
            && frames.iter().any(|frame| matches!(frame, RelayFrame::Answer { .. }));
        if has_passed_trial {
            self.assign_role(connection, now);
        }
        frames
    }

    pub fn handle_welcome(&mut self, connection: ConnectionId, now: Time) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.handle_welcome(now);
            self.refusing_relays.clear();
            self.is_credential_refused = false;
            self.dialer.record_welcome(link.relay, link.get_bounded_round_trip());
        }
    }

    pub fn handle_close_frame(&mut self, connection: ConnectionId, refusal: &Refusal, now: Time) {
        self.is_credential_refused |= *refusal == Refusal::Unauthorized;
        let retry_after_ms = match refusal {
            Refusal::Overloaded { retry_after_ms }
            | Refusal::Full { retry_after_ms }
            | Refusal::Unavailable { retry_after_ms } => *retry_after_ms,
            _ => u32::MAX,
        };
        self.fail_link_for(connection, &refusal.to_string(), Some(retry_after_ms), now);
    }

    /// Closes a connection that has failed. If it was the edge, the standby takes over.
    pub fn fail_link(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.fail_link_for(connection, reason, None, now);
    }

    /// Like [`Self::fail_link`], for a relay that is faulty, so that another one replaces it.
    pub fn reject_relay(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.fail_link_for(connection, reason, Some(u32::MAX), now);
    }

    /// Closes every connection without blaming its relay.
    pub fn close_all(&mut self) {
        while let Some(&connection) = self.links.keys().next() {
            self.remove_link(connection);
        }
    }

    /// Applies the timeouts and starts connection attempts.
    pub fn advance(&mut self, now: Time) {
        if self.is_offline {
            return self.close_all();
        }
        let expired: Vec<_> = self.iter_expiries(now).filter(|(_, time)| now >= *time).collect();
        for (connection, _) in expired {
            match self.links[&connection].purpose {
                Purpose::Subscription => self.fail_link(connection, "timed out", now),
                Purpose::Trial | Purpose::Probe => self.abandon_attempt(connection),
                Purpose::Direct => self.remove_link(connection),
            }
        }
        self.supervise_standby(now);
        self.supervise_edge(now);
        self.supervise_listeners(now);
        self.update_intervals(now);
        self.send_pings(now);
        self.send_due_echoes(now);
        self.supervise_attempts(now);
        self.start_trial(now);
        self.start_relay_probe(now);
    }

    /// Returns the next time at which [`Self::advance`] has work, given that it last ran at `now`.
    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        if self.is_offline {
            return None;
        }
        let silences = self.iter_subscribed().map(|(_, link)| Some(link.get_silence_time()));
        let supervision = [
            self.get_idle_ping().map(|(_, time)| time),
            self.find_recycled_attempt(now).map(|(_, time)| time),
            self.get_probe_time(),
            self.get_failover_time(),
            self.select_trial(now).map(|(_, time)| time),
            self.unreachable.update_time,
            self.queue_meter.next_echo_time,
        ];
        let attempts = self.select_attempt(now).into_iter().chain(self.select_relay_probe(now));
        (silences.chain(supervision).flatten().filter(|time| *time > now))
            .chain(self.iter_expiries(now).map(|(_, time)| time))
            .chain(attempts.map(|(_, time)| time))
            .min()
    }

    /// Passes what has accumulated to the transport.
    pub fn flush(&mut self, transport: &mut impl Transport, now: Time) {
        self.opened.drain(..).for_each(|(connection, entry)| transport.connect(connection, &entry));
        self.closed.drain(..).for_each(|connection| transport.close(connection));
        for (&connection, link) in &mut self.links {
            if link.phase == Phase::Connected {
                // A separate write, so that the round trip is not measured behind other frames.
                let hello = DeviceFrame::Hello {
                    protocol_version: PROTOCOL_VERSION,
                    credential_signature: self.credential.signature,
                    directory_version: self.directory.version,
                };
                let mut bytes = Vec::new();
                if let Some(delegation) = self.credential.delegation.clone() {
                    codec::write_frame(&DeviceFrame::Delegation(delegation), &mut bytes);
                }
                codec::write_frame(&hello, &mut bytes);
                self.sent_bytes += bytes.len() as u64;
                transport.send(connection, &bytes);
                link.phase = Phase::AwaitingWelcome(now);
            }
            if link.is_established() {
                for bytes in link.take_writes(now) {
                    self.sent_bytes += bytes.len() as u64;
                    transport.send(connection, &bytes);
                }
            }
        }
    }

    fn iter_expiries(&self, now: Time) -> impl Iterator<Item = (ConnectionId, Time)> {
        let extended_attempt = self.find_extended_attempt(now);
        self.links.iter().map(move |(connection, link)| {
            let timeout = match link.phase {
                Phase::Connecting if extended_attempt == Some(*connection) => {
                    link.started_at + STALL_TIMEOUT
                }
                Phase::Connecting => link.started_at + ABANDON_TIMEOUT + link.queue_delay,
                // Abandoning it sooner would waste a busy relay's work, and retries would keep it busy.
                Phase::Accepted => link.started_at + 2 * STALL_TIMEOUT,
                _ => {
                    let silence_time = link.get_silence_time();
                    let is_own_fault =
                        self.links.values().any(|other| other.has_answered_after(silence_time));
                    silence_time + if is_own_fault { ABANDON_TIMEOUT } else { STALL_TIMEOUT }
                }
            };
            let limit = match link.purpose {
                Purpose::Subscription => Time::MAX,
                Purpose::Trial if link.is_established() => {
                    link.last_use_time + self.get_trial_timeout(1)
                }
                Purpose::Trial => link.started_at + self.get_trial_timeout(2),
                Purpose::Probe => link.started_at + self.get_relay_probe_timeout(),
                Purpose::Direct => link.last_use_time + 2 * ABANDON_TIMEOUT,
            };
            (*connection, timeout.min(limit))
        })
    }

    fn is_healthy(&self, connection: Option<ConnectionId>, now: Time) -> bool {
        let link = connection.map(|id| &self.links[&id]);
        link.is_some_and(|link| link.is_serving && now < link.get_silence_time())
    }

    fn fail_link_for(
        &mut self,
        connection: ConnectionId,
        reason: &str,
        retry_after_ms: Option<u32>,
        now: Time,
    ) {
        let Some(link) = self.links.get(&connection) else { return };
        let &Link { relay, phase, started_at, purpose, .. } = link;
        tracing::debug!(%relay, reason, "closing a relay connection");
        self.last_error = Some(format!("relay {relay}: {reason}"));
        // An attempt that has timed out has already waited.
        let backoff_start = if link.is_established() { now } else { started_at };
        self.dialer.exclude_relay(relay, retry_after_ms, backoff_start, now);
        let index = self.subscribed.iter().position(|id| *id == connection);
        if phase != Phase::Welcomed && purpose == Purpose::Subscription {
            self.dialer.record_failure(relay, started_at, phase != Phase::Connecting, now);
        } else if index.is_some_and(|index| index < MAIN_CONNECTION_COUNT) {
            self.dialer.record_loss(now);
            // The phases of their heartbeats have already spread the devices that had to ask.
            if !link.is_pinged() {
                self.dialer.delay_replacement(link.get_replacement_deadline(), now);
            }
        }
        self.remove_link(connection);
        if matches!(phase, Phase::Connected | Phase::AwaitingWelcome(_)) && !self.is_admitted(now) {
            let retry_time = self.dialer.find_retry_time(relay).unwrap_or(now);
            self.refusing_relays.entry(relay).or_insert(retry_time);
        }
        self.failover_count += u64::from(index == Some(0) && !self.is_silent(now));
    }

    /// The later subscribed connections move up, so each takes the role of its predecessor.
    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        self.subscribed.retain(|other| *other != connection);
        self.closed.push(connection);
    }
}
