//! Keeps an edge and a standby connected.

mod attempts;
mod cut_homes;
mod failover;
mod heartbeats;
mod listeners;
mod routes;

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, FrontCoded, PROTOCOL_VERSION, Refusal, RelayFrame};
use hoska_wire::signature::Signature;
use hoska_wire::{Directory, Network, RelayEntry, RelayId, Topic, codec};
use rand::rngs::StdRng;

use self::cut_homes::CutHomes;
use self::failover::{FAILOVER_MEMORY, Probe};
use super::backoff::RecentCount;
use super::dialer::Dialer;
use super::fragments::{Downloads, Uploads};
use super::link::{Link, Phase};
use super::{ConnectionId, Time, Transport};

/// Ends an attempt that nothing has accepted, and a silent connection while another one answers.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(6);
/// Ends a silent connection while no other answers. TCP stalls this long on a lossy link.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Ends a handshake that a relay has accepted. Abandoning it sooner would waste a busy relay's work,
/// and the retries would keep it busy.
const QUEUED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(40);

pub(super) struct Links {
    pub is_offline: bool,
    pub is_low_power: bool,
    pub failover_count: u64,
    /// How long input has recently waited for this device to read it.
    pub local_delay: Duration,
    pub sent_bytes: u64,
    pub last_error: Option<String>,
    links: BTreeMap<ConnectionId, Link>,
    edge: Option<ConnectionId>,
    standby: Option<ConnectionId>,
    /// Further audit connections during a partition, each with the time at which it is closed.
    listener_expiries: BTreeMap<ConnectionId, Time>,
    /// Connections to a topic's homes for publishing, each with the time at which it is closed.
    direct_expiries: BTreeMap<ConnectionId, Time>,
    uploads: Uploads,
    downloads: Downloads,
    probe: Option<Probe>,
    cut_homes: CutHomes,
    directory: Directory,
    dialer: Dialer,
    credential_signature: Signature,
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
            links: BTreeMap::new(),
            edge: None,
            standby: None,
            listener_expiries: BTreeMap::new(),
            direct_expiries: BTreeMap::new(),
            uploads: Uploads::default(),
            downloads: Downloads::default(),
            probe: None,
            cut_homes: CutHomes::default(),
            directory: Directory::default(),
            dialer: Dialer::new(inbox, rng),
            credential_signature: network.credential.signature,
            suspicions: RecentCount::new(FAILOVER_MEMORY),
            next_id: 0,
            opened: Vec::new(),
            closed: Vec::new(),
        };
        links.adopt_directory(network);
        links
    }

    pub fn edge(&self) -> Option<ConnectionId> {
        self.edge
    }

    pub fn standby(&self) -> Option<ConnectionId> {
        self.standby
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

    pub fn adopt_directory(&mut self, network: &Network) {
        match network.verify_directory() {
            Ok(directory) => {
                self.dialer.adopt_directory(directory);
                self.directory = directory.clone();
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
    ) -> Vec<(ConnectionId, RelayFrame)> {
        let Some(link) = self.links.get_mut(&connection) else { return Vec::new() };
        let frames = match link.receive(bytes, now) {
            Ok(frames) => frames,
            Err(error) => {
                self.fail_link(connection, &error.to_string(), now);
                return Vec::new();
            }
        };
        let downloads = &mut self.downloads;
        for frame in frames {
            match frame {
                RelayFrame::Uploaded { manifest, length } => {
                    self.uploads.handle_progress((connection, link), manifest, length, now);
                }
                RelayFrame::OfferEvent { manifest, .. } if self.uploads.has_sent(manifest) => {}
                RelayFrame::OfferEvent { handle, manifest } => {
                    let envelope = FrontCoded::compress(&[], &Default::default());
                    downloads.add_offer(
                        connection,
                        manifest,
                        RelayFrame::Deliver { handle, envelope },
                    );
                }
                RelayFrame::OfferAnswer { manifest, frame } => {
                    if let Ok(frame @ RelayFrame::Answer { request_id, .. }) = codec::decode(&frame)
                        && link.has_sent_request(request_id)
                    {
                        downloads.add_offer(connection, manifest, frame);
                    }
                }
                RelayFrame::Fragment(it) => downloads.handle_fragment((connection, link), &it, now),
                frame => downloads.frames.push((connection, frame)),
            }
        }
        std::mem::take(&mut downloads.frames)
    }

    pub fn handle_welcome(&mut self, connection: ConnectionId, now: Time) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.handle_welcome(now);
            self.dialer.record_welcome(link.relay);
        }
    }

    pub fn handle_close_frame(&mut self, connection: ConnectionId, refusal: &Refusal, now: Time) {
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
        self.supervise_listeners(now);
        self.supervise_edge(now);
        self.follow_power_mode(now);
        self.send_pings(now);
        let expired: Vec<_> = self.iter_expiries().filter(|(_, time)| now >= *time).collect();
        for (connection, _) in expired {
            if self.direct_expiries.contains_key(&connection) {
                self.remove_link(connection);
            } else {
                self.fail_link(connection, "timed out", now);
            }
        }
        self.supervise_attempts(now);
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
            self.get_welcome_deadline(),
            self.cut_homes.update_time,
        ];
        let attempt = self.select_attempt(now);
        (silences.chain(supervision).flatten().filter(|time| *time > now))
            .chain(self.iter_expiries().map(|(_, time)| time))
            .chain(attempt.map(|(_, time)| time))
            .min()
    }

    /// Passes what has accumulated to the transport.
    pub fn flush(&mut self, transport: &mut impl Transport, now: Time) {
        self.opened.drain(..).for_each(|(connection, entry)| transport.connect(connection, &entry));
        self.closed.drain(..).for_each(|connection| transport.close(connection));
        self.uploads.advance(&mut self.links, now);
        self.downloads.advance(&mut self.links, now);
        for (&connection, link) in &mut self.links {
            if link.phase == Phase::Connected {
                // A separate write, so that the round trip is not measured behind other frames.
                let hello = DeviceFrame::Hello {
                    protocol_version: PROTOCOL_VERSION,
                    credential_signature: self.credential_signature,
                    directory_version: self.directory.version,
                };
                let mut bytes = Vec::new();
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

    fn iter_expiries(&self) -> impl Iterator<Item = (ConnectionId, Time)> {
        self.links.iter().map(move |(connection, link)| {
            let timeout = match link.phase {
                Phase::Connecting => link.started_at + ABANDON_TIMEOUT,
                Phase::Accepted => link.started_at + QUEUED_HANDSHAKE_TIMEOUT,
                _ => {
                    let silence_time = link.get_silence_time();
                    let is_own_fault =
                        self.links.values().any(|other| other.has_answered_after(silence_time));
                    silence_time + if is_own_fault { ABANDON_TIMEOUT } else { STALL_TIMEOUT }
                }
            };
            (
                *connection,
                self.direct_expiries.get(connection).map_or(timeout, |expiry| timeout.min(*expiry)),
            )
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
        let (&Link { relay, phase, started_at, .. }, is_pinged) = (link, link.is_pinged());
        tracing::debug!(%relay, reason, "closing a relay connection");
        self.last_error = Some(format!("relay {relay}: {reason}"));
        self.dialer.exclude_relay(relay, retry_after_ms, now);
        match phase {
            _ if self.direct_expiries.contains_key(&connection) => {}
            Phase::Welcomed if self.listener_expiries.contains_key(&connection) => {}
            Phase::Welcomed => {
                self.dialer.record_loss(now);
                // The phases of their heartbeats have already spread the devices that had to ask.
                if !is_pinged {
                    self.dialer.delay_replacement(now);
                }
            }
            _ => self.dialer.record_failure(relay, started_at, phase != Phase::Connecting, now),
        }
        self.remove_link(connection);
        if self.edge.is_none()
            && let Some(standby) = self.standby.take()
        {
            if self.links[&standby].is_responsive(now) {
                self.promote_link(standby, now);
            } else {
                self.remove_link(standby);
            }
        }
    }

    fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        self.direct_expiries.remove(&connection);
        self.listener_expiries.remove(&connection);
        self.closed.push(connection);
        for role in [&mut self.edge, &mut self.standby] {
            if role.take_if(|holder| *holder == connection).is_some() {
                self.probe = None;
            }
        }
    }
}
