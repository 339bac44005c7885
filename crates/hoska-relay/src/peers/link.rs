//! The life of a link: dialing, admission by the directory, heartbeats, and when it is written.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hoska_wire::codec::{self, DecodeError};
use hoska_wire::directory_transfer::{Assembly, DirectoryAssembler, DirectoryPage};
use hoska_wire::{RelayId, SignedDirectory};

use super::detector::Probes;
use super::link_output::LinkOutput;
use super::{PeerEvent, Peers};
use crate::context::Confirmation;
use crate::endpoint::{ConnectionKey, OutputState, TICK_INTERVAL, Time, Traffic};
use crate::message::Peer;
use crate::protocol::{MAX_PEER_FRAME_LENGTH, PeerFrame, ReplicaState};
use crate::refusal::OVERLOADED;

const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval at which a relay dials the ones that should dial it, but may not know of it.
pub(super) const INTRODUCTION_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a relay that has had a link, which forgets the directory if it loses its disk. It is
/// longer, because two relays that dial each other at once may both have to dial again.
const REINTRODUCTION_INTERVAL: Duration = Duration::from_secs(5);
/// Each heartbeat wakes its receiver, which is most of what an idle relay of a large network does.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// Pushes share one write to each link per interval. At half utilization, each write adds this much
/// to the interval, which limits them to about a tenth of the thread's time.
const PUSH_INTERVAL_PER_WRITE: Duration = Duration::from_micros(100);
const MAX_PUSH_INTERVAL: Duration = Duration::from_millis(32);
/// A live relay is never silent for this long, unless the network is congested.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// A longer silence of a link is a gap. It is below the time after which an edge turns to fallback
/// replicas, so a relay notices a partition before the other side can save without its side.
pub(crate) const GAP_TIMEOUT: Duration = Duration::from_secs(1);
/// After this much silence, requests no longer count on the relay. The link stays open, because a
/// congested network causes such silences, and a new link makes devices compare and read again.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this much silence, a link is closed.
const LINK_TIMEOUT: Duration = Duration::from_secs(10);
/// A link with more unsent output is closed, which both sides recover from.
const MAX_OUTPUT_LENGTH: usize = 128 << 20;
/// The most links of keys that are not in the directory, each of which may buffer one frame.
const MAX_UNKNOWN_LINKS: usize = 16;

pub(super) struct Link {
    id: RelayId,
    phase: Phase,
    state: ReplicaState,
    pub assembler: DirectoryAssembler,
    /// The peer's last page, and the confirmation of its directory.
    pub announcement: Option<(DirectoryPage, Confirmation)>,
    input: BytesMut,
    output: LinkOutput,
    is_responsive: bool,
    is_write_due: bool,
    has_deferred_push: bool,
    pub probes: Probes,
    pub last_received: Time,
    last_sent: Time,
}

/// The result of [`Peers::receive_frame`].
#[expect(
    clippy::large_enum_variant,
    reason = "it is only returned, and a box would cost an allocation per frame"
)]
pub(crate) enum Received {
    /// A frame of an admitted link, for the edge or the replica.
    Frame(Peer, PeerFrame),
    /// The frame concerned only the link or the directory.
    Handled,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The key is not in the directory, so it is only asked for its own.
    Unknown,
    /// The key is in an earlier directory. It gets the current one, so that it stops serving devices.
    Removed,
    /// The peer's first frame has not arrived.
    Greeted,
    Admitted,
    Closing,
}

impl Link {
    pub fn is_closing(&self) -> bool {
        self.phase == Phase::Closing
    }

    /// Returns the peer's ID if `bytes` end a gap.
    fn buffer_input(&mut self, bytes: &[u8], now: Time) -> Option<RelayId> {
        self.input.extend_from_slice(bytes);
        // A stranger cannot extend its time by sending slowly.
        if !self.is_known() {
            return None;
        }
        self.probes.record_input();
        let is_gap = now > std::mem::replace(&mut self.last_received, now) + GAP_TIMEOUT;
        (is_gap && self.phase == Phase::Admitted).then_some(self.id)
    }

    fn is_known(&self) -> bool {
        matches!(self.phase, Phase::Greeted | Phase::Admitted)
    }

    /// Returns the next frame, or `None` if it is incomplete.
    fn decode_frame(&mut self) -> Result<Option<PeerFrame>, DecodeError> {
        match codec::split_frame(&mut self.input)? {
            Some(payload) if payload.len() > MAX_PEER_FRAME_LENGTH => {
                Err(DecodeError::FrameTooLong { length: payload.len() })
            }
            payload => payload.map(|payload| codec::decode(&payload)).transpose(),
        }
    }

    /// Appends a chunk of the output that does not wait for the uplink to `buffer`.
    pub fn take_output(
        &mut self,
        buffer: &mut Vec<u8>,
        max_length: usize,
        is_paced: bool,
        now: Time,
    ) -> OutputState {
        let start = buffer.len();
        if is_paced {
            self.output.take_expedited_responses(buffer);
        } else {
            self.output.take_frames(Traffic::Live, buffer, max_length);
        }
        if buffer.len() > start {
            self.last_sent = now;
        }
        self.has_deferred_push = false;
        self.is_write_due = !is_paced && self.output.has_frames(Traffic::Live);
        if self.is_write_due { OutputState::More } else { OutputState::Drained }
    }

    pub fn has_frames(&self, traffic: Traffic) -> bool {
        self.output.has_frames(traffic)
    }

    pub fn take_frames(
        &mut self,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        let start = buffer.len();
        self.output.take_frames(traffic, buffer, max_length);
        if buffer.len() > start {
            self.last_sent = now;
        }
    }
}

impl Peers {
    pub fn open_link(&mut self, id: RelayId, now: Time) -> ConnectionKey {
        let connection = self.links.insert(Link {
            id,
            phase: Phase::Unknown,
            state: ReplicaState::default(),
            assembler: DirectoryAssembler::default(),
            announcement: None,
            input: BytesMut::new(),
            output: LinkOutput::default(),
            is_responsive: true,
            is_write_due: false,
            has_deferred_push: false,
            probes: Probes::default(),
            last_received: now,
            last_sent: now,
        });
        self.greet_if_known(connection);
        // A new relay shows its directory at once, so idle strangers must not keep it out.
        let unknown =
            self.links.iter_mut().filter(|(_, link)| !link.is_known() && !link.is_closing());
        let unknown = Vec::from_iter(unknown.map(|(key, link)| (link.last_received, key)));
        if unknown.len() > MAX_UNKNOWN_LINKS
            && let Some((_, oldest)) = unknown.into_iter().min()
        {
            self.begin_close(oldest, "too many links are not admitted");
        }
        connection
    }

    fn greet_if_known(&mut self, connection: ConnectionKey) {
        if let Some(link) = self.links.get_mut(connection)
            && link.phase == Phase::Unknown
            && link.id != self.context.id
            && self.topology.directory().find_relay(&link.id).is_some()
        {
            link.phase = Phase::Greeted;
            let peer = Peer { id: link.id, link: Some(connection) };
            self.send_frame(peer, self.build_announcement());
            self.send_frame(peer, PeerFrame::State(self.advertised_state));
        }
    }

    /// Buffers the input of a link, which [`Self::receive_frame`] then decodes.
    pub fn receive(&mut self, connection: ConnectionKey, bytes: &[u8], now: Time) {
        let link = self.links.get_mut(connection);
        if let Some(id) = link.and_then(|link| link.buffer_input(bytes, now)) {
            self.events.push_back(PeerEvent::Gap(Peer { id, link: Some(connection) }));
        }
    }

    /// Decodes the next frame of a link, and returns `None` once its input has no more.
    pub fn receive_frame(&mut self, connection: ConnectionKey, now: Time) -> Option<Received> {
        let link = self.links.get_mut(connection).filter(|link| !link.is_closing())?;
        let peer = Peer { id: link.id, link: Some(connection) };
        let frame = match link.decode_frame() {
            Ok(frame) => frame?,
            Err(error) => {
                self.begin_close(connection, &error.to_string());
                return Some(Received::Handled);
            }
        };
        match (link.phase, frame) {
            (Phase::Admitted, PeerFrame::Heartbeat) => {}
            (Phase::Admitted, PeerFrame::Probe(serial)) => {
                self.send_frame(peer, PeerFrame::ProbeResponse(serial))
            }
            (Phase::Admitted, PeerFrame::ProbeResponse(serial)) => {
                self.handle_probe_response(peer, serial, now)
            }
            (Phase::Admitted, PeerFrame::Alarm(id)) => self.confirm_alarm(id, now),
            (Phase::Admitted, PeerFrame::Directory { page, confirmation }) => {
                self.receive_directory(peer, page, confirmation)
            }
            (Phase::Greeted, PeerFrame::Directory { page, confirmation }) => {
                self.receive_directory(peer, page, confirmation);
                self.admit_link(peer, connection, now);
            }
            (Phase::Unknown, PeerFrame::Directory { page, confirmation }) => {
                self.identify_link(peer, connection, page, confirmation, now)
            }
            // The peer needs the directory to learn who this relay is.
            (
                Phase::Admitted | Phase::Greeted | Phase::Removed,
                PeerFrame::DirectoryRequest(first_index),
            ) => self.serve_directory(peer, first_index),
            (Phase::Admitted | Phase::Unknown, PeerFrame::State(state)) => {
                (link.state, self.has_changed) = (state, true)
            }
            (Phase::Admitted, frame) => return Some(Received::Frame(peer, frame)),
            (Phase::Removed, _) => {}
            _ => self.begin_close(connection, "the first frame is not a directory"),
        }
        Some(Received::Handled)
    }

    /// Continues the link of a key that is not in the directory, if the peer's own directory lists it.
    fn identify_link(
        &mut self,
        peer: Peer,
        connection: ConnectionKey,
        page: DirectoryPage,
        confirmation: Confirmation,
        now: Time,
    ) {
        let assembly = self.assemble_directory(peer, connection, page, confirmation);
        let is_listed = self.is_listed(&peer.id);
        let Some(link) = self.links.get_mut(connection) else { return };
        let is_former_relay = |signed: &SignedDirectory| {
            let directory = signed.verify(self.topology.operator_key());
            directory.is_ok_and(|directory| directory.find_relay(&peer.id).is_some())
        };
        match assembly {
            Assembly::Request(_) => link.last_received = now,
            Assembly::Pending => {}
            Assembly::Complete(_) if is_listed => {
                self.greet_if_known(connection);
                self.admit_link(peer, connection, now);
            }
            Assembly::Complete(signed) if is_former_relay(&signed) => {
                (link.phase, link.last_received) = (Phase::Removed, now);
                self.send_frame(peer, self.build_announcement());
            }
            _ => self.begin_close(connection, "the key is not in the directory"),
        }
    }

    fn admit_link(&mut self, peer: Peer, connection: ConnectionKey, now: Time) {
        let is_listed = self.is_listed(&peer.id) && self.is_listed(&self.context.id);
        let link = self.links.get_mut(connection);
        let Some(link) = link.filter(|link| is_listed && link.phase == Phase::Greeted) else {
            return self.begin_close(connection, "the key is not in the directory");
        };
        (link.phase, link.last_received) = (Phase::Admitted, now);
        if let Some(&previous) = self.admitted.get(&peer.id) {
            self.begin_close(previous, "the relay has connected again");
        }
        tracing::info!(relay = %peer.id, "link is up");
        self.admitted.insert(peer.id, connection);
        self.informed_relays.insert(peer.id);
        self.context.metrics.connected_relays.set(self.admitted.len() as i64);
        self.events.push_back(PeerEvent::LinkUp(peer));
        self.set_suspected(peer.id, false);
        self.confirm_directory();
    }

    pub(super) fn begin_close(&mut self, connection: ConnectionKey, reason: &str) {
        let Some(link) = self.links.get_mut(connection).filter(|link| !link.is_closing()) else {
            return;
        };
        let peer = Peer { id: link.id, link: Some(connection) };
        self.writable_links.push_back(connection);
        link.assembler = DirectoryAssembler::default();
        if std::mem::replace(&mut link.phase, Phase::Closing) != Phase::Admitted {
            return tracing::debug!(key = %peer.id, reason, "link was not admitted");
        }
        tracing::warn!(relay = %peer.id, reason, "link is down");
        self.admitted.remove(&peer.id);
        self.context.metrics.connected_relays.set(self.admitted.len() as i64);
        self.events.push_back(PeerEvent::LinkDown(peer));
        self.set_suspected(peer.id, true);
        self.has_changed = true;
    }

    /// Returns how to reach a relay, and what it advertises.
    pub fn find_peer(&self, id: &RelayId) -> Option<(Peer, &ReplicaState)> {
        if *id == self.context.id {
            return Some((self.get_local_peer(), &self.state));
        }
        let connection = *self.admitted.get(id)?;
        Some((Peer { id: *id, link: Some(connection) }, &self.links.get(connection)?.state))
    }

    /// Returns true if requests sent to `peer` can be expected to get an answer.
    pub fn is_responsive(&self, peer: Peer) -> bool {
        let is_responsive = |link: &Link| link.phase == Phase::Admitted && link.is_responsive;
        peer.link.is_none_or(|connection| self.links.get(connection).is_some_and(is_responsive))
    }

    /// Returns true if `id` is this relay, or has a responsive link.
    pub fn is_reachable(&self, id: &RelayId) -> bool {
        self.find_peer(id).is_some_and(|(peer, _)| self.is_responsive(peer))
    }

    /// Returns true if the relay `id` has a link that is not in a gap.
    pub fn is_reachable_without_gap(&self, id: &RelayId, now: Time) -> bool {
        let link = self.admitted.get(id).and_then(|connection| self.links.get(*connection));
        link.is_some_and(|link| now <= link.last_received + GAP_TIMEOUT)
    }

    /// Returns true if [`Self::is_reachable_without_gap`] holds for every other relay.
    pub fn reaches_all_without_gap(&self, now: Time) -> bool {
        let is_recent = |link: &Link| now <= link.last_received + GAP_TIMEOUT;
        self.admitted.len() + 1 == self.topology.directory().relays.len()
            && self.admitted.values().all(|key| self.links.get(*key).is_some_and(is_recent))
    }

    pub fn is_silent(&self, peer: Peer, now: Time) -> bool {
        let timeout = SILENCE_TIMEOUT + self.pressure.get_silence_allowance();
        let is_silent = |link: &Link| now > link.last_received + timeout;
        peer.link.is_some_and(|connection| self.links.get(connection).is_none_or(is_silent))
    }

    fn find_output(&self, peer: Peer) -> Option<&LinkOutput> {
        Some(&self.links.get(peer.link?)?.output)
    }

    /// Returns true if the relay is alive, but an event would wait in a standing queue for it.
    pub fn is_link_behind(&self, peer: Peer, now: Time) -> bool {
        self.find_output(peer).is_some_and(|it| it.is_behind(now)) && self.is_responsive(peer)
    }

    pub fn is_link_full(&self, peer: Peer, now: Time) -> bool {
        self.find_output(peer).is_some_and(|it| it.is_full(now)) && self.is_responsive(peer)
    }

    pub fn get_backlog_length(&self, peer: Peer) -> usize {
        self.find_output(peer).map_or(0, LinkOutput::get_backlog_length)
    }

    pub fn get_replication_length(&self, peer: Peer) -> usize {
        self.find_output(peer).map_or(0, LinkOutput::get_replication_length)
    }

    /// Returns how long the oldest backlog frame or a heartbeat for `peer` has waited for the link.
    pub fn get_write_delay(&self, peer: Peer, now: Time) -> Duration {
        let link = peer.link.and_then(|connection| self.links.get(connection));
        link.map_or(Duration::ZERO, |link| {
            let heartbeat_time = link.last_sent + HEARTBEAT_INTERVAL + TICK_INTERVAL;
            link.output.get_backlog_age(now).max(now.saturating_sub(heartbeat_time))
        })
    }

    pub fn is_congested(&self, peer: Peer, now: Time) -> bool {
        self.find_output(peer).is_some_and(|output| output.is_backlog_full(now))
    }

    pub fn send_frame(&mut self, peer: Peer, frame: PeerFrame) {
        self.send_to_all([peer], frame);
    }

    /// Sends to every relay that has been greeted.
    pub(super) fn send_to_links(&mut self, frame: PeerFrame) {
        let greeted = self.links.iter_mut().filter(|(_, link)| link.is_known());
        let peers: Vec<Peer> =
            greeted.map(|(key, link)| Peer { id: link.id, link: Some(key) }).collect();
        self.send_to_all(peers, frame);
    }

    /// Queues `frame` for each peer, encoding it at most once.
    pub fn send_to_all(&mut self, peers: impl IntoIterator<Item = Peer>, frame: PeerFrame) {
        let is_deferred = matches!(frame, PeerFrame::Push { .. } | PeerFrame::Digest { .. });
        let (mut encoding, mut is_for_self) = (None, false);
        for peer in peers {
            let Some(connection) = peer.link else {
                is_for_self = true;
                continue;
            };
            let Some(link) = self.links.get_mut(connection).filter(|link| !link.is_closing())
            else {
                continue;
            };
            link.output.push_frame(&frame, encoding.get_or_insert_with(|| encode_frame(&frame)));
            if link.output.get_length() > MAX_OUTPUT_LENGTH {
                self.begin_close(connection, "the relay does not read");
            } else if is_deferred {
                (link.has_deferred_push, self.has_deferred_pushes) = (true, true);
            } else if !std::mem::replace(&mut link.is_write_due, true) {
                self.writable_links.push_back(connection);
            }
        }
        if is_for_self {
            self.local_frames.push_back(frame);
        }
    }

    /// Makes the links with pushes writable, at most once per push interval.
    pub(super) fn release_pushes(&mut self, now: Time) {
        if now < self.next_push || !std::mem::take(&mut self.has_deferred_pushes) {
            return;
        }
        let mut write_count = 0;
        for (connection, link) in self.links.iter_mut() {
            if link.has_deferred_push && !std::mem::replace(&mut link.is_write_due, true) {
                self.writable_links.push_back(connection);
                write_count += 1;
            }
        }
        let interval = self.pressure.scale_interval(PUSH_INTERVAL_PER_WRITE * write_count);
        self.next_push = now + interval.min(MAX_PUSH_INTERVAL);
    }

    pub(super) fn maintain_links(&mut self, now: Time) {
        let (mut silent, mut idle, mut connected) = (Vec::new(), Vec::new(), Vec::new());
        let overload_allowance = self.context.load.get_timeout_allowance(now);
        let mut expired = Vec::new();
        for (connection, link) in self.links.iter_mut().filter(|(_, link)| !link.is_closing()) {
            connected.push(link.id);
            let peer = Peer { id: link.id, link: Some(connection) };
            expired.extend(link.output.advance_time(now).into_iter().map(|id| (peer, id)));
            // An overload must not revive a link that has been silent since before it.
            let allowance = self.pressure.get_silence_allowance()
                + overload_allowance * link.is_responsive.into();
            let is_responsive = now <= link.last_received + RESPONSE_TIMEOUT + allowance;
            if std::mem::replace(&mut link.is_responsive, is_responsive) != is_responsive {
                tracing::debug!(relay = %link.id, is_responsive, "link changed state");
                self.has_changed = true;
            }
            let timeout =
                if link.phase != Phase::Unknown { LINK_TIMEOUT } else { RESPONSE_TIMEOUT };
            if now > link.last_received + timeout {
                silent.push(connection);
            } else if link.phase == Phase::Admitted
                && !link.is_write_due
                && now >= link.last_sent + HEARTBEAT_INTERVAL
            {
                idle.push(peer);
            }
        }
        silent.into_iter().for_each(|connection| self.begin_close(connection, "timeout"));
        for (peer, request_id) in expired {
            self.send_frame(peer, PeerFrame::Answer { request_id, result: Err(OVERLOADED) });
        }
        self.send_to_all(idle, PeerFrame::Heartbeat);
        if now >= self.next_dial && !self.is_shutting_down && self.is_listed(&self.context.id) {
            self.next_dial = now + DIAL_INTERVAL;
            let is_introducing = now >= self.next_introduction;
            if is_introducing {
                self.next_introduction = now + INTRODUCTION_INTERVAL;
            }
            let is_reintroducing = now >= self.next_reintroduction;
            if is_reintroducing {
                self.next_reintroduction = now + REINTRODUCTION_INTERVAL;
            }
            // The lower ID dials, so that a pair does not race to create two links. But it cannot
            // while its directory lacks the other.
            let is_dialed = |id: &RelayId| match id.cmp(&self.context.id) {
                Ordering::Less if self.informed_relays.contains(id) => is_reintroducing,
                Ordering::Less => is_introducing,
                Ordering::Equal => false,
                Ordering::Greater => true,
            };
            let relays = self.topology.directory().relays.iter().map(|relay| relay.id);
            let missing = relays.filter(|id| {
                !self.admitted.contains_key(id) && is_dialed(id) && !connected.contains(id)
            });
            self.events.extend(missing.map(PeerEvent::Dial));
        }
    }
}

fn encode_frame(frame: &PeerFrame) -> Bytes {
    let mut encoding = Vec::with_capacity(512);
    codec::write_frame(frame, &mut encoding);
    encoding.into()
}
