//! The requests in flight in one direction: which path has room, and which request to hedge.
//!
//! One window covers the device and one each path, so a backlog is divided among the paths in
//! proportion to their goodput, and nothing has to locate the bottleneck. An overdue request blocks
//! its path and is repeated on another. If that hedge wins, the first path loses its other items.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::successors;
use std::time::Duration;

use hoska_wire::fragment::Manifest;
use hoska_wire::frame::RequestId;

use crate::estimator::{LatencyEstimator, SendSnapshot, Window};
use crate::path::Path;
use crate::{ConnectionId, Time};

/// Identifies a request.
pub(super) type RequestKey = (ConnectionId, RequestId);

/// Lower values go first.
pub(super) type Priority = u8;

/// Several requests share a window, so that the link is busy while the next one travels.
const REQUESTS_PER_WINDOW: usize = 4;
/// An idle connection gets one of this many requests even if the window is full.
const MEASUREMENT_PERIOD: usize = 8;
/// After this many target latencies in which a window has not been used, the link may be another one.
const IDLE_TARGET_COUNT: u32 = 8;

/// The constants in which the two directions differ.
pub(super) struct Limits {
    pub min_window: usize,
    pub initial_window: usize,
    pub max_window: usize,
    pub max_request_count: usize,
    /// The longest stall of a path that the windows cover.
    pub stall_round_trip_count: u32,
    /// How long after becoming overdue a request is forgotten, which unblocks its path.
    pub expiry_delay: Duration,
}

impl Limits {
    pub const UPLINK: Self = Self {
        // A third of a second of a 2G uplink.
        min_window: 2 << 10,
        initial_window: 4 << 10,
        max_window: 1 << 20,
        max_request_count: 256,
        // TCP recovers from most losses in this time.
        stall_round_trip_count: 3,
        // Only for a relay that ignores the probe too.
        expiry_delay: Duration::from_secs(30),
    };

    pub const DOWNLINK: Self = Self {
        min_window: 8 << 10,
        initial_window: 16 << 10,
        // Bounds the memory of a catch-up, and the size of its commits.
        max_window: 4 << 20,
        max_request_count: 256,
        // Live events between two pages look like a stall, and would wait behind more pages.
        stall_round_trip_count: 1,
        // A correct relay answers or refuses much sooner, unless the answer waits for a full link.
        expiry_delay: Duration::from_secs(15),
    };
}

/// What identifies the request for a fragment, whose frames have no request ID.
#[derive(Clone, Copy)]
pub(super) struct FragmentRange {
    pub manifest: Manifest,
    /// The offset after its last byte.
    pub end: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestState {
    Active,
    /// It blocks its path, and occupies the window of its connection only.
    Overdue,
    /// Like `Overdue`, and its hedge has been sent.
    Hedged,
    /// Its item has been returned to the caller. It only blocks its path.
    Released,
    /// It has crossed the link and blocks nothing. A further response is expected.
    Delivered,
}

/// What the caller states about a request.
pub(super) struct Transmission {
    pub path: Path,
    pub round_trip: Duration,
    pub priority: Priority,
    /// The expected bytes.
    pub length: usize,
    /// The request that this one hedges.
    pub original: Option<RequestKey>,
}

pub(super) struct Request<T> {
    pub item: T,
    pub path: Path,
    pub priority: Priority,
    pub sent_at: Time,
    pub length: usize,
    /// Set once the relay is known to have received it.
    expiry_time: Option<Time>,
    original: Option<RequestKey>,
    state: RequestState,
    round_trip: Duration,
    /// The bytes that the link may carry until it is complete.
    queued_length: usize,
    /// Those of the device's window and of the path's.
    snapshots: [SendSnapshot; 2],
}

impl<T> Request<T> {
    pub fn is_delivered(&self) -> bool {
        self.state == RequestState::Delivered
    }

    /// It follows the estimates, so requests are not overdue while all answers are equally late.
    fn get_overdue_time(
        &self,
        latency: &LatencyEstimator,
        window: &Window,
        drain_time: Time,
    ) -> Time {
        let transfer_time = window.get_transfer_time(self.queued_length, latency.get_target());
        (self.sent_at + transfer_time).min(drain_time) + latency.get_timeout(self.round_trip)
    }

    fn is_late(&self) -> bool {
        !matches!(self.state, RequestState::Active | RequestState::Delivered)
    }
}

pub(super) struct WorkTable<T> {
    pub latency: LatencyEstimator,
    /// Whether priorities other than 0 get the smallest window, so that they queue little before it.
    pub is_throttled: bool,
    /// The requests that are overdue whatever the estimates are.
    pub stalled_keys: BTreeSet<RequestKey>,
    /// Until then no request is overdue, and slow ones that were sent before say nothing of the link.
    pub overload_end_time: Time,
    limits: Limits,
    window: Window,
    path_windows: BTreeMap<Path, Window>,
    requests: BTreeMap<RequestKey, Request<T>>,
    /// A refusal for overload pauses its path for some priorities.
    pauses: BTreeMap<(Path, Priority), Time>,
    /// Those of the latest requests.
    recent_connections: VecDeque<ConnectionId>,
    /// Items whose requests are unlikely to be answered soon.
    released_items: Vec<T>,
    /// When a hedge of each priority has last lost, which delays the next one by a timeout.
    lost_hedge_times: BTreeMap<Priority, Time>,
    /// When a request was last completed that had found half of the window in use, or was the first
    /// since the windows were reset.
    last_busy_time: Option<Time>,
    /// When the link has carried all that is in flight, by the estimate at the latest request or delivery.
    drain_time: Time,
    last_advance_time: Time,
}

impl<T: Clone> WorkTable<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            latency: LatencyEstimator::default(),
            window: Window::new(limits.initial_window, limits.min_window..=limits.max_window),
            is_throttled: false,
            stalled_keys: BTreeSet::new(),
            overload_end_time: Time::ZERO,
            limits,
            path_windows: BTreeMap::new(),
            requests: BTreeMap::new(),
            pauses: BTreeMap::new(),
            recent_connections: VecDeque::new(),
            released_items: Vec::new(),
            lost_hedge_times: BTreeMap::new(),
            last_busy_time: None,
            drain_time: Time::ZERO,
            last_advance_time: Time::ZERO,
        }
    }

    pub fn get(&self, key: RequestKey) -> Option<&Request<T>> {
        self.requests.get(&key)
    }

    /// Iterates over the requests of `connection`, oldest first.
    pub fn iter_on(&self, connection: ConnectionId) -> impl Iterator<Item = &Request<T>> {
        let keys = (connection, RequestId::MIN)..=(connection, RequestId::MAX);
        self.requests.range(keys).map(|(_, request)| request)
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &T> {
        self.requests.values().map(|request| &request.item)
    }

    /// Iterates over the items that have not been released.
    pub fn iter_pending_items(&self) -> impl Iterator<Item = &T> {
        let requests =
            self.requests.values().filter(|request| request.state != RequestState::Released);
        requests.map(|request| &request.item)
    }

    pub fn iter_items_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.requests.values_mut().map(|request| &mut request.item)
    }

    pub fn get_device_window(&self) -> usize {
        self.window.size()
    }

    pub fn get_window(&self, path: Path) -> usize {
        self.path_windows.get(&path).map_or(self.limits.initial_window, Window::size)
    }

    /// Returns how many bytes one request on `path` should transfer.
    pub fn get_request_length(&self, path: Path) -> usize {
        let window = self.get_window(path).min(self.window.size());
        (window / REQUESTS_PER_WINDOW).max(self.limits.min_window / 2)
    }

    /// Returns the estimated bytes per second of `path`.
    pub fn get_goodput(&self, path: Path) -> f64 {
        self.path_windows.get(&path).map_or(self.limits.initial_window, Window::get_estimate) as f64
            / self.latency.get_target().as_secs_f64()
    }

    /// Returns the window of `path` if its limit is known. Any other path may be faster than all those.
    pub fn get_capacity(&self, path: Path) -> usize {
        let window = self.path_windows.get(&path).filter(|window| window.is_saturated);
        window.map_or(usize::MAX, Window::get_estimate)
    }

    /// Returns the queue that these requests put ahead of other frames in their direction.
    pub fn get_queue_delay(&self) -> Duration {
        let share = self.count_active_bytes() as f64 / self.window.size() as f64;
        self.latency.get_queue_delay().mul_f64(share.min(1.0))
    }

    pub fn is_overdue(&self, request: &Request<T>) -> bool {
        request
            .get_overdue_time(&self.latency, &self.window, self.drain_time)
            .max(self.overload_end_time)
            <= self.last_advance_time
    }

    pub fn has_active_request(&self, priority: Priority) -> bool {
        self.requests
            .values()
            .any(|request| request.priority == priority && request.state == RequestState::Active)
    }

    /// Returns whether a request is overdue, or a relay has refused one for overload.
    pub fn is_delayed(&self) -> bool {
        let mut states = self.requests.values().map(|request| request.state);
        !self.pauses.is_empty()
            || states.any(|state| matches!(state, RequestState::Overdue | RequestState::Hedged))
    }

    pub fn is_busy(&self, connection: ConnectionId) -> bool {
        self.iter_on(connection).any(|request| request.state == RequestState::Active)
    }

    /// Orders paths by the evidence against them: a late request on the connection, and then a
    /// window that has shrunk.
    pub fn get_penalty(&self, path: Path) -> (bool, usize) {
        let is_late = self.iter_on(path.connection).any(|request| request.is_late());
        (
            is_late,
            self.limits.initial_window / self.get_window(path).min(self.limits.initial_window),
        )
    }

    /// Returns whether `path` is neither paused nor blocked by a late request.
    pub fn is_usable(&self, path: Path, priority: Priority) -> bool {
        let is_blocking = |request: &Request<T>| {
            request.path == path && request.priority <= priority && request.is_late()
        };
        let paths = [path, Path::to_relay(path.connection, path.relay)];
        !paths.iter().any(|path| self.pauses.contains_key(&(*path, priority)))
            && !self.iter_on(path.connection).any(is_blocking)
    }

    /// Returns whether more than a window of requests with `min_priority` or a lower one are in
    /// flight on `connection`, so that a new request would wait behind them.
    pub fn is_backed_up(&self, connection: ConnectionId, min_priority: Priority) -> bool {
        let requests = self.iter_on(connection).filter(|request| request.priority >= min_priority);
        requests.map(|request| request.length).sum::<usize>() > 2 * self.window.size()
    }

    /// Returns whether `connection` may send a request on some path. Requests of lower priority do
    /// not count, so they cannot delay it.
    pub fn has_room_on(&self, connection: ConnectionId, priority: Priority) -> bool {
        let is_counted = |request: &Request<T>| match request.state {
            RequestState::Active => true,
            RequestState::Overdue | RequestState::Hedged => request.path.connection == connection,
            RequestState::Released | RequestState::Delivered => false,
        };
        let is_throttled = self.is_throttled && priority > 0;
        let window = if is_throttled { self.limits.min_window } else { self.window.size() };
        let request_count = self
            .iter_on(connection)
            .filter(|request| request.state != RequestState::Delivered)
            .count();
        let mut recent_connections = self.recent_connections.iter();
        // An idle connection gets a share of the requests in any case, which keeps it measured.
        (request_count == 0 && recent_connections.all(|other| *other != connection))
            || (request_count < self.limits.max_request_count
                && self.fits_window(window, priority, is_counted))
    }

    pub fn has_room(&self, path: Path, priority: Priority) -> bool {
        self.has_room_on(path.connection, priority)
            && self.is_usable(path, priority)
            && self.fits_window(self.get_window(path), priority, |request| request.path == path)
    }

    /// Lists the paths of the late requests from before `time` that their relays may not have received.
    pub fn list_unacknowledged(&self, time: Time) -> Vec<Path> {
        (self.requests.values())
            .filter(|request| request.is_late() && request.sent_at <= time)
            .filter_map(|request| request.expiry_time.is_none().then_some(request.path))
            .collect()
    }

    /// Records that the relay has received the requests from before `time`.
    pub fn acknowledge(&mut self, connection: ConnectionId, time: Time, expiry_time: Time) {
        let requests =
            self.requests.values_mut().filter(|request| request.path.connection == connection);
        requests
            .filter(|request| request.sent_at < time)
            .for_each(|request| _ = request.expiry_time.get_or_insert(expiry_time));
    }

    /// Lists the overdue requests that may be hedged now, most urgent first. One hedge of a priority is
    /// active at a time, so hedges cannot multiply the load on relays that are all slow.
    pub fn list_overdue(&self) -> Vec<RequestKey> {
        let timeout = self.latency.get_timeout(Duration::ZERO);
        let mut overdue = Vec::from_iter(&self.requests);
        overdue.retain(|(_, request)| request.state == RequestState::Overdue);
        let hedges = self.requests.values().filter(|request| {
            !overdue.is_empty() && request.state == RequestState::Active && self.is_hedge(request)
        });
        let hedged_priorities = BTreeSet::from_iter(hedges.map(|request| request.priority));
        overdue.retain(|(_, Request { priority, .. })| {
            let lost_time = self.lost_hedge_times.get(priority);
            !hedged_priorities.contains(priority)
                && lost_time.is_none_or(|time| self.last_advance_time >= *time + timeout)
        });
        overdue.sort_by_key(|(_, request)| (request.priority, request.sent_at));
        overdue.into_iter().map(|(key, _)| *key).collect()
    }

    /// Returns whether a hedge of `original` may use `path`. It needs no room in the windows. A hedge is
    /// itself repeated only on a connection that has no request for the item.
    pub fn accepts_hedge(&self, path: Path, original: RequestKey) -> bool {
        let Some(original) = self.get(original) else { return false };
        let mut earlier_keys = successors(original.original, |key| self.get(*key)?.original);
        self.is_usable(path, original.priority)
            && !self.is_backed_up(path.connection, 0)
            && !self.iter_on(path.connection).any(|request| self.is_hedge(request))
            && earlier_keys.all(|key| key.0 != path.connection || self.get(key).is_none())
    }

    pub fn insert(&mut self, request_id: RequestId, item: T, sent: Transmission, now: Time) {
        let Transmission { path, round_trip, priority, length, original } = sent;
        self.latency.record_round_trip(round_trip);
        // A request on another connection may take half of the link.
        let queued_length = self.count_active_bytes() + 2 * length;
        self.recent_connections.truncate(MEASUREMENT_PERIOD - 1);
        self.recent_connections.push_front(path.connection);
        let Limits { min_window, initial_window, max_window, .. } = self.limits;
        let create_window = || Window::new(initial_window, min_window / 2..=max_window);
        let path_window = self.path_windows.entry(path).or_insert_with(create_window);
        let request = Request {
            item,
            path,
            priority,
            sent_at: now,
            expiry_time: None,
            length,
            original,
            state: RequestState::Active,
            round_trip,
            queued_length,
            snapshots: [self.window.take_snapshot(), path_window.take_snapshot()],
        };
        self.requests.insert((path.connection, request_id), request);
        self.update_drain_time(now);
        if let Some(original) = original.and_then(|key| self.requests.get_mut(&key)) {
            original.state = original.state.max(RequestState::Hedged);
        }
    }

    /// Excludes one round trip from the latency of a request that is about to be completed.
    pub fn discount_round_trip(&mut self, key: RequestKey) {
        if let Some(request) = self.requests.get_mut(&key) {
            request.sent_at += request.round_trip;
        }
    }

    /// Ends a request whose valid response has transferred `length` bytes.
    pub fn complete(&mut self, key: RequestKey, length: usize, now: Time) -> Option<Request<T>> {
        self.record_delivery(key, length, Time::MAX, now);
        self.requests.remove(&key)
    }

    /// Frees the windows from a request that stays in the table until `expiry_time`.
    pub fn record_delivery(
        &mut self,
        key: RequestKey,
        length: usize,
        expiry_time: Time,
        now: Time,
    ) {
        let Some(request) = self.requests.get_mut(&key).filter(|request| !request.is_delivered())
        else {
            return;
        };
        let state = std::mem::replace(&mut request.state, RequestState::Delivered);
        let expected_length = std::mem::take(&mut request.length);
        request.expiry_time = Some(expiry_time);
        let latency = now.saturating_sub(request.sent_at).max(Duration::from_micros(1));
        // Short requests enlarge the windows too, so their estimates must also expire.
        if 2 * request.queued_length >= request.snapshots[0].size || self.last_busy_time.is_none() {
            self.last_busy_time = Some(now);
        }
        if request.sent_at < self.overload_end_time && latency > self.latency.get_target() {
            return self.update_drain_time(now);
        }
        let Some(path_window) = self.path_windows.get_mut(&request.path) else { return };
        let pause = path_window.take_interval(now).min(latency.saturating_sub(request.round_trip));
        let transfer_time = self.window.get_transfer_time(2 * length, self.latency.get_target());
        let window_share = (length as f64 / self.window.size() as f64).min(1.0);
        if state != RequestState::Released {
            self.latency.record_stall(
                pause
                    .saturating_sub(transfer_time)
                    .min(request.round_trip * self.limits.stall_round_trip_count),
                window_share,
            );
        }
        let target = self.latency.get_target();
        path_window.record_delivery(request.snapshots[1], length, latency, target);
        // A request that has lost to a hedge describes its path and not the device's link.
        if state != RequestState::Released {
            self.window.record_delivery(request.snapshots[0], length, latency, target);
        }
        // The device's own queue has not caused the latency of a short request that was alone, or
        // one that persists at the smallest window.
        let is_alone =
            request.queued_length == 2 * expected_length && length <= self.limits.min_window;
        let is_unloaded = is_alone || request.snapshots[0].size <= self.limits.min_window;
        self.latency.record_sample(latency, is_unloaded, window_share);
        if state == RequestState::Hedged {
            self.lost_hedge_times.insert(request.priority, now);
        }
        let original = request.original.take().and_then(|key| self.get(key));
        if let Some(loser) =
            original.filter(|request| request.is_late()).map(|request| request.path)
        {
            self.release_requests(|other| match other.state {
                RequestState::Active => other.path == loser,
                _ => other.is_late() && !other.path.is_disjoint(loser),
            });
        }
        self.update_drain_time(now);
    }

    /// Ends a request that was refused or answered incorrectly.
    pub fn fail(&mut self, key: RequestKey) -> Option<Request<T>> {
        let request = self.requests.remove(&key)?;
        if let Some(window) = self.path_windows.get_mut(&request.path) {
            window.record_congestion(request.snapshots[1]);
        }
        if let Some(original) = request.original.and_then(|key| self.requests.get_mut(&key))
            && original.state == RequestState::Hedged
        {
            original.state = RequestState::Overdue;
        }
        Some(request)
    }

    /// Reacts to a refusal of `request` for overload, from its priority down to `last_priority`.
    /// Only a refusal that no other relay can have caused pauses the whole connection.
    pub fn pause(&mut self, request: &Request<T>, last_priority: Priority, end_time: Time) {
        if request.path.replica == request.path.relay {
            self.window.record_congestion(request.snapshots[0]);
        }
        for priority in request.priority..=last_priority {
            self.pauses.insert((request.path, priority), end_time);
        }
    }

    /// Forgets the connections for which `is_open` is false, and releases their items. The estimates
    /// end with the last connection, because the next one may use another link.
    pub fn retain_connections(&mut self, is_open: impl Fn(ConnectionId) -> bool) {
        if self.path_windows.keys().all(|path| is_open(path.connection)) {
            return;
        }
        self.release_requests(|request| !is_open(request.path.connection));
        self.requests.retain(|(connection, _), _| is_open(*connection));
        self.pauses.retain(|(path, _), _| is_open(path.connection));
        self.path_windows.retain(|path, _| is_open(path.connection));
        if self.path_windows.is_empty() {
            let Limits { min_window, initial_window, max_window, .. } = self.limits;
            self.window = Window::new(initial_window, min_window..=max_window);
            self.latency = LatencyEstimator::default();
        }
    }

    /// Applies the timeouts, and returns the items that need another request.
    pub fn advance(&mut self, is_responsive: impl Fn(ConnectionId) -> bool, now: Time) -> Vec<T> {
        self.last_advance_time = now;
        let is_idle = self.count_active_bytes() < self.limits.initial_window;
        let idle_time = self.latency.get_target() * IDLE_TARGET_COUNT;
        if self.last_busy_time.take_if(|time| is_idle && now > *time + idle_time).is_some() {
            let windows = self.path_windows.values_mut().chain([&mut self.window]);
            windows.for_each(|window| window.limit_size(self.limits.initial_window));
        }
        self.pauses.retain(|_, end_time| *end_time > now);
        let mut expired_keys = Vec::new();
        for (key, request) in &mut self.requests {
            let overdue_time = request
                .get_overdue_time(&self.latency, &self.window, self.drain_time)
                .max(self.overload_end_time);
            if request.state <= RequestState::Overdue {
                let has_progress = is_responsive(key.0) && !self.stalled_keys.contains(key);
                request.state = if now < overdue_time && has_progress {
                    RequestState::Active
                } else {
                    RequestState::Overdue
                };
            }
            expired_keys.extend(
                (now >= request.expiry_time.unwrap_or(overdue_time + self.limits.expiry_delay))
                    .then_some(*key),
            );
        }
        for key in expired_keys {
            let request = self.fail(key).filter(|request| request.state != RequestState::Released);
            self.released_items.extend(request.map(|request| request.item));
        }
        std::mem::take(&mut self.released_items)
    }

    /// While a request is overdue, the caller looks for a hedge once per timeout.
    pub fn get_deadline(&self) -> Option<Time> {
        let poll_time = self.last_advance_time + self.latency.get_timeout(Duration::ZERO);
        let times = self.requests.values().map(|request| match request.state {
            RequestState::Active => request
                .get_overdue_time(&self.latency, &self.window, self.drain_time)
                .max(self.overload_end_time),
            RequestState::Delivered => request.expiry_time.unwrap_or(poll_time),
            _ => poll_time,
        });
        let release_time = (!self.released_items.is_empty()).then_some(Time::ZERO);
        times.chain(self.pauses.values().copied()).chain(release_time).min()
    }

    fn release_requests(&mut self, is_selected: impl Fn(&Request<T>) -> bool) {
        for request in self.requests.values_mut() {
            if request.state != RequestState::Released && is_selected(request) {
                request.state = RequestState::Released;
                self.released_items.push(request.item.clone());
            }
        }
    }

    fn is_hedge(&self, request: &Request<T>) -> bool {
        request.original.and_then(|key| self.get(key)).is_some_and(Request::is_late)
    }

    fn update_drain_time(&mut self, now: Time) {
        let length = 2 * self.count_active_bytes();
        self.drain_time = now + self.window.get_transfer_time(length, self.latency.get_target());
    }

    fn count_active_bytes(&self) -> usize {
        let active = self.requests.values().filter(|request| request.state == RequestState::Active);
        active.map(|request| request.length).sum()
    }

    /// A request that exceeds the window leaves room for one more, or the link would idle after it.
    fn fits_window(
        &self,
        window: usize,
        priority: Priority,
        is_counted: impl Fn(&Request<T>) -> bool,
    ) -> bool {
        let requests = self
            .requests
            .values()
            .filter(|request| request.priority <= priority && is_counted(request));
        requests.map(|request| request.length.min(window - 1)).sum::<usize>() < window
    }
}
