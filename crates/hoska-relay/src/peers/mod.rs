//! The links to the other relays, their liveness, and the directory that admits them.
//!
//! This relay is one more peer, whose link is a queue. What the other components must know of a
//! link or the directory leaves as a [`PeerEvent`].

mod detector;
mod directories;
mod link;
mod link_output;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::RelayId;

use self::detector::Detector;
use self::link::Link;
pub(crate) use self::link::{GAP_TIMEOUT, Received};
pub(crate) use self::link_output::MAX_BACKLOG_LENGTH;
use crate::context::Context;
use crate::endpoint::{ConnectionKey, ConnectionTable, OutputState, Time, Traffic};
use crate::message::Peer;
use crate::pressure::Pressure;
use crate::protocol::{PeerFrame, ReplicaState};
use crate::topology::Topology;

/// For this long after a start, a missing link is more likely late than failed.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_millis(1500);
/// The least time between two results of [`Peers::take_change`], at half utilization.
const CHANGE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CHANGE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Peers {
    context: Arc<Context>,
    topology: Arc<Topology>,
    links: ConnectionTable<Link>,
    detector: Detector,
    /// The admitted link of each relay.
    admitted: BTreeMap<RelayId, ConnectionKey>,
    /// The relays that have had a link since this one adopted its directory.
    informed_relays: BTreeSet<RelayId>,
    is_confirmed_by_operator: bool,
    writable_links: VecDeque<ConnectionKey>,
    /// Whether events wait for the window of [`Traffic::Live`].
    is_live_paced: bool,
    has_deferred_pushes: bool,
    next_push: Time,
    pressure: Pressure,
    /// The frames that this relay has sent to itself.
    local_frames: VecDeque<PeerFrame>,
    events: VecDeque<PeerEvent>,
    /// The state of this relay as a replica.
    state: ReplicaState,
    /// What peers were last told.
    advertised_state: ReplicaState,
    /// See [`Self::take_change`].
    has_changed: bool,
    next_change_time: Time,
    started_at: Time,
    is_starting: bool,
    next_dial: Time,
    next_introduction: Time,
    next_reintroduction: Time,
    is_shutting_down: bool,
}

/// A change that concerns the other components.
pub(crate) enum PeerEvent {
    LinkUp(Peer),
    LinkDown(Peer),
    /// The link has carried bytes again after a silence of [`GAP_TIMEOUT`].
    Gap(Peer),
    /// [`Peers::is_suspected`] has changed for the relay `id`.
    Suspicion {
        id: RelayId,
        is_suspected: bool,
    },
    /// This relay has adopted a newer directory.
    Topology(Arc<Topology>),
    /// The directory has a stronger [`Confirmation`](crate::context::Confirmation).
    DirectoryConfirmed,
    /// This relay can store events again, or no longer.
    StorageChanged,
    /// This relay has no link to the other, and is the one that dials.
    Dial(RelayId),
}

impl Peers {
    pub fn new(context: Arc<Context>, topology: Arc<Topology>, now: Time) -> Self {
        let state = ReplicaState { is_available: true, ..ReplicaState::default() };
        Self {
            detector: Detector::new(topology.directory(), context.id, now),
            context,
            topology,
            links: ConnectionTable::default(),
            admitted: BTreeMap::new(),
            informed_relays: BTreeSet::new(),
            is_confirmed_by_operator: false,
            writable_links: VecDeque::new(),
            is_live_paced: false,
            has_deferred_pushes: false,
            next_push: now,
            pressure: Pressure::default(),
            local_frames: VecDeque::new(),
            events: VecDeque::new(),
            state,
            advertised_state: state,
            has_changed: true,
            next_change_time: now,
            started_at: now,
            is_starting: true,
            next_dial: now,
            next_introduction: now + link::INTRODUCTION_INTERVAL,
            next_reintroduction: now,
            is_shutting_down: false,
        }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Returns the state of this relay as a replica.
    pub fn state(&self) -> &ReplicaState {
        &self.state
    }

    /// Returns true while a missing link is more likely late than failed.
    pub fn is_starting(&self) -> bool {
        self.is_starting
    }

    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down
    }

    pub fn get_local_peer(&self) -> Peer {
        Peer { id: self.context.id, link: None }
    }

    /// Iterates over the other relays that have an admitted link.
    pub fn iter_linked(&self) -> impl Iterator<Item = Peer> {
        self.admitted.iter().map(|(id, connection)| Peer { id: *id, link: Some(*connection) })
    }

    /// Changes [`Self::state`]. Peers learn of it in [`Self::advertise_state`].
    pub fn edit_state(&mut self, edit: impl FnOnce(&mut ReplicaState)) {
        let previous = self.state;
        edit(&mut self.state);
        self.has_changed |= previous != self.state;
        if previous.can_store() != self.state.can_store() {
            self.events.push_back(PeerEvent::StorageChanged);
        }
    }

    pub fn advertise_state(&mut self) {
        let state = self.state;
        if std::mem::replace(&mut self.advertised_state, state) != state {
            self.send_to_links(PeerFrame::State(state));
        }
    }

    pub fn poll_event(&mut self) -> Option<PeerEvent> {
        self.events.pop_front()
    }

    /// Returns the next frame that this relay has sent to itself.
    pub fn poll_local_frame(&mut self) -> Option<PeerFrame> {
        self.local_frames.pop_front()
    }

    /// Returns true if the directory, or the state or liveness of a peer, has changed since the
    /// last true result. Under pressure, changes share one: computing the routes for each would make
    /// the relay later, which causes further changes at its peers.
    pub fn take_change(&mut self, now: Time) -> bool {
        let is_due = now >= self.get_change_time();
        if is_due {
            let interval = self.pressure.scale_interval(CHANGE_INTERVAL).min(MAX_CHANGE_INTERVAL);
            (self.has_changed, self.next_change_time) = (false, now + interval);
        }
        is_due
    }

    /// Returns when [`Self::take_change`] next returns true.
    pub fn get_change_time(&self) -> Time {
        if self.has_changed { self.next_change_time } else { Time::MAX }
    }

    /// Runs the timers. Call it once per tick.
    pub fn advance(&mut self, now: Time) {
        if self.is_starting && now >= self.started_at + STARTUP_GRACE_PERIOD {
            (self.is_starting, self.has_changed) = (false, true);
        }
        self.maintain_links(now);
    }

    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.edit_state(|state| state.is_available = false);
    }

    /// Forgets a connection whose socket has failed.
    pub fn close(&mut self, connection: ConnectionKey) {
        self.begin_close(connection, "the connection has ended");
        self.links.remove(connection);
    }

    pub fn is_closing(&self, connection: ConnectionKey) -> bool {
        self.links.get(connection).is_none_or(Link::is_closing)
    }

    /// Returns when [`Self::poll_output`] next has a connection.
    pub fn get_write_time(&self) -> Option<Time> {
        match self.writable_links.is_empty() {
            true => self.has_deferred_pushes.then_some(self.next_push),
            false => Some(Time::ZERO),
        }
    }

    pub fn poll_output(&mut self, now: Time) -> Option<ConnectionKey> {
        self.release_pushes(now);
        std::iter::from_fn(|| self.writable_links.pop_front())
            .find(|connection| self.links.get(*connection).is_some())
    }

    pub fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState {
        match self.links.get_mut(connection) {
            Some(link) if !link.is_closing() => {
                link.take_output(buffer, max_length, self.is_live_paced, now)
            }
            _ => {
                self.links.remove(connection);
                OutputState::Closed
            }
        }
    }

    pub fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool {
        (traffic == Traffic::Backlog || self.is_live_paced)
            && self.links.get(connection).is_some_and(|link| link.has_frames(traffic))
    }

    pub fn take_paced_output(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        if let Some(link) = self.links.get_mut(connection) {
            link.take_frames(traffic, buffer, max_length, now);
        }
    }

    pub fn pressure(&self) -> Pressure {
        self.pressure
    }

    pub fn set_pressure(&mut self, pressure: Pressure) {
        self.pressure = pressure.with_scheduling_delay(self.context.load.get_scheduling_delay());
    }

    /// Returns how much longer to wait for the answer to a query.
    pub fn get_timeout_allowance(&self, now: Time) -> Duration {
        self.pressure.get_timeout_allowance().max(self.context.load.get_timeout_allowance(now))
    }

    pub fn set_live_paced(&mut self, is_paced: bool) {
        self.is_live_paced = is_paced;
    }

    fn is_listed(&self, id: &RelayId) -> bool {
        self.topology.directory().find_relay(id).is_some()
    }
}
