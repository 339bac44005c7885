//! The requests in flight in one direction: which path has room, and which request to hedge.
//!
//! One window covers the device and one each path, so a backlog is divided among the paths in
//! proportion to their goodput, and nothing has to locate the bottleneck. An overdue request blocks
//! its path and is repeated on another. If that hedge wins, the first path loses its other items.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::RequestId;

use super::estimator::{LatencyEstimator, SendSnapshot, Window};
use super::path::Path;
use super::{ConnectionId, Time};

/// Identifies a request.
pub(super) type RequestKey = (ConnectionId, RequestId);

/// Lower values go first.
pub(super) type Priority = u8;

/// Several requests share a window, so that the link is busy while the next one travels.
const REQUESTS_PER_WINDOW: usize = 4;
/// After this many target latencies without a request, the link may be another one.
const IDLE_TARGET_COUNT: u32 = 8;

/// The constants in which the two directions differ.
pub(super) struct Limits {
    pub min_window: usize,
    pub initial_window: usize,
    pub max_window: usize,
    pub max_request_count: usize,
    /// How long after becoming overdue a request is forgotten, which unblocks its path.
    pub expiry_delay: Duration,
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
    length: usize,
    original: Option<RequestKey>,
    state: RequestState,
    round_trip: Duration,
    /// The time that the link needs for it and for the bytes before it.
    transfer_time: Duration,
    /// Those of the device's window and of the path's.
    snapshots: [SendSnapshot; 2],
}

impl<T> Request<T> {
    /// It follows the estimator, so requests are not overdue while all answers are equally late.
    fn get_overdue_time(&self, latency: &LatencyEstimator) -> Time {
        self.sent_at + latency.get_timeout(self.round_trip) + self.transfer_time
    }
}

pub(super) struct WorkTable<T> {
    pub latency: LatencyEstimator,
    /// Whether priorities other than 0 get the smallest window, so that they queue little before it.
    pub is_throttled: bool,
    limits: Limits,
    window: Window,
    path_windows: BTreeMap<Path, Window>,
    requests: BTreeMap<RequestKey, Request<T>>,
    /// A refusal for overload pauses its connection for its priority and the lower ones.
    pauses: BTreeMap<(ConnectionId, Priority), Time>,
    /// Items whose requests are unlikely to be answered soon.
    released_items: Vec<T>,
    /// A hedge that loses delays the next one.
    next_hedge_time: Time,
    last_completion_time: Option<Time>,
    last_advance_time: Time,
}

impl<T: Clone> WorkTable<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            latency: LatencyEstimator::default(),
            window: Window::new(limits.initial_window, limits.min_window..=limits.max_window),
            is_throttled: false,
            limits,
            path_windows: BTreeMap::new(),
            requests: BTreeMap::new(),
            pauses: BTreeMap::new(),
            released_items: Vec::new(),
            next_hedge_time: Time::ZERO,
            last_completion_time: None,
            last_advance_time: Time::ZERO,
        }
    }

    pub fn get(&self, key: RequestKey) -> Option<&Request<T>> {
        self.requests.get(&key)
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &T> {
        self.requests.values().map(|request| &request.item)
    }

    /// Iterates over the items that have not been released.
    pub fn iter_pending_items(&self) -> impl Iterator<Item = &T> {
        let requests = self.requests.values().filter(|it| it.state != RequestState::Released);
        requests.map(|request| &request.item)
    }

    pub fn iter_items_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.requests.values_mut().map(|request| &mut request.item)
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
        self.get_window(path) as f64 / self.latency.get_target().as_secs_f64()
    }

    /// Orders paths by the evidence against them: a late request on the connection, and then a
    /// window that has shrunk.
    pub fn get_penalty(&self, path: Path) -> (bool, usize) {
        let is_late = self.iter_on(path.connection).any(|it| it.state != RequestState::Active);
        (
            is_late,
            self.limits.initial_window / self.get_window(path).min(self.limits.initial_window),
        )
    }

    /// Returns whether `path` is neither paused nor blocked by a late request.
    pub fn is_usable(&self, path: Path, priority: Priority) -> bool {
        let is_blocking = |it: &Request<T>| it.path == path && it.state != RequestState::Active;
        self.pauses.range((path.connection, 0)..=(path.connection, priority)).next().is_none()
            && !self.iter_on(path.connection).any(is_blocking)
    }

    /// Returns whether `connection` may send a request on some path. Requests of lower priority do
    /// not count, so they cannot delay it. An idle connection always may, which keeps it measured.
    pub fn has_room_on(&self, connection: ConnectionId, priority: Priority) -> bool {
        let is_own = |it: &Request<T>| it.path.connection == connection;
        let is_counted = |it: &Request<T>| match it.state {
            RequestState::Active => true,
            RequestState::Overdue | RequestState::Hedged => is_own(it),
            RequestState::Released => false,
        };
        let is_throttled = self.is_throttled && priority > 0;
        let window = if is_throttled { self.limits.min_window } else { self.window.size() };
        let mut own_requests = self.iter_on(connection);
        own_requests.next().is_none()
            || (own_requests.count() + 1 < self.limits.max_request_count
                && self.sum_lengths(priority, is_counted) < window)
    }

    pub fn has_room(&self, path: Path, priority: Priority) -> bool {
        self.has_room_on(path.connection, priority)
            && self.is_usable(path, priority)
            && self.sum_lengths(priority, |it| it.path == path) < self.get_window(path)
    }

    /// Lists the overdue requests that may be hedged now, most urgent first. One hedge is active at
    /// a time, so hedges cannot multiply the load on relays that are all slow.
    pub fn list_overdue(&self) -> Vec<RequestKey> {
        let mut requests = self.requests.values();
        if self.last_advance_time < self.next_hedge_time
            || requests.any(|it| it.state == RequestState::Active && self.is_hedge(it))
        {
            return Vec::new();
        }
        let requests = self.requests.iter();
        let mut overdue = Vec::from_iter(
            requests.filter(|(_, it)| it.state == RequestState::Overdue && !self.is_hedge(it)),
        );
        overdue.sort_by_key(|(_, request)| (request.priority, request.sent_at));
        overdue.into_iter().map(|(key, _)| *key).collect()
    }

    /// Returns whether a hedge may use `path`. It needs no room in the windows.
    pub fn accepts_hedge(&self, path: Path, priority: Priority) -> bool {
        self.is_usable(path, priority) && !self.iter_on(path.connection).any(|it| self.is_hedge(it))
    }

    pub fn insert(&mut self, request_id: RequestId, item: T, sent: Transmission, now: Time) {
        let Transmission { path, round_trip, priority, length, original } = sent;
        self.latency.record_round_trip(round_trip);
        let queued_length = self.sum_lengths(Priority::MAX, |it| it.state == RequestState::Active);
        let window_count = (queued_length + length) as f64 / self.window.size() as f64;
        let transfer_time = self.latency.get_target().mul_f64(window_count);
        let Limits { min_window, initial_window, max_window, .. } = self.limits;
        let create_window = || Window::new(initial_window, min_window / 2..=max_window);
        let path_window = self.path_windows.entry(path).or_insert_with(create_window);
        let request = Request {
            item,
            path,
            priority,
            sent_at: now,
            length,
            original,
            state: RequestState::Active,
            round_trip,
            transfer_time,
            snapshots: [self.window.take_snapshot(), path_window.take_snapshot()],
        };
        self.requests.insert((path.connection, request_id), request);
        if let Some(original) = original.and_then(|key| self.requests.get_mut(&key)) {
            original.state = original.state.max(RequestState::Hedged);
        }
    }

    /// Ends a request whose valid response has transferred `length` bytes.
    pub fn complete(&mut self, key: RequestKey, length: usize, now: Time) -> Option<Request<T>> {
        let request = self.requests.remove(&key)?;
        let latency = now.saturating_sub(request.sent_at).max(Duration::from_micros(1));
        self.last_completion_time = Some(now);
        let latency_ratio = latency.div_duration_f64(self.latency.get_target());
        if let Some(window) = self.path_windows.get_mut(&request.path) {
            window.record_delivery(request.snapshots[1], length, latency_ratio);
        }
        // A request that has lost to a hedge describes its path and not the device's link.
        if request.state != RequestState::Released {
            self.window.record_delivery(request.snapshots[0], length, latency_ratio);
        }
        // A latency that persists at the smallest window is not caused by the window.
        let is_unloaded = request.snapshots[0].size.max(length) <= self.limits.min_window;
        self.latency.record_sample(latency, is_unloaded);
        if request.state == RequestState::Hedged {
            self.next_hedge_time = now + self.latency.get_timeout(request.round_trip);
        }
        if let Some(loser) = request.original.and_then(|key| self.get(key)).map(|it| it.path) {
            self.release_requests(|other| {
                let is_suspect =
                    other.state != RequestState::Active && !other.path.is_disjoint(loser);
                other.path == loser || is_suspect
            });
        }
        Some(request)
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

    /// Reacts to a refusal of `request` for overload.
    pub fn pause(&mut self, request: &Request<T>, end_time: Time) {
        self.window.record_congestion(request.snapshots[0]);
        self.pauses.insert((request.path.connection, request.priority), end_time);
    }

    /// Forgets the connections for which `is_open` is false, and releases their items. The estimates
    /// end with the last connection, because the next one may use another link.
    pub fn retain_connections(&mut self, is_open: impl Fn(ConnectionId) -> bool) {
        self.release_requests(|request| !is_open(request.path.connection));
        self.requests.retain(|(connection, _), _| is_open(*connection));
        self.pauses.retain(|(connection, _), _| is_open(*connection));
        self.path_windows.retain(|path, _| is_open(path.connection));
        if self.path_windows.is_empty() {
            let Limits { min_window, initial_window, max_window, .. } = self.limits;
            self.window = Window::new(initial_window, min_window..=max_window);
            self.latency = LatencyEstimator::default();
        }
    }

    /// Applies the timeouts, and returns the items that need another request.
    pub fn advance(&mut self, now: Time) -> Vec<T> {
        self.last_advance_time = now;
        if self.requests.is_empty()
            && self
                .last_completion_time
                .take_if(|time| now > *time + self.latency.get_target() * IDLE_TARGET_COUNT)
                .is_some()
        {
            let windows = self.path_windows.values_mut().chain([&mut self.window]);
            windows.for_each(|window| window.limit_size(self.limits.initial_window));
        }
        self.pauses.retain(|_, end_time| *end_time > now);
        let mut expired_keys = Vec::new();
        for (key, request) in &mut self.requests {
            let overdue_time = request.get_overdue_time(&self.latency);
            if request.state <= RequestState::Overdue {
                request.state =
                    if now < overdue_time { RequestState::Active } else { RequestState::Overdue };
            }
            expired_keys.extend((now >= overdue_time + self.limits.expiry_delay).then_some(*key));
        }
        for key in expired_keys {
            let request = self.fail(key).filter(|it| it.state != RequestState::Released);
            self.released_items.extend(request.map(|request| request.item));
        }
        std::mem::take(&mut self.released_items)
    }

    /// While a request is overdue, the caller looks for a hedge once per timeout.
    pub fn get_deadline(&self) -> Option<Time> {
        let poll_time = self.last_advance_time + self.latency.get_timeout(Duration::ZERO);
        let times = self.requests.values().map(|request| match request.state {
            RequestState::Active => request.get_overdue_time(&self.latency),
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
        request.original.is_some_and(|key| self.requests.contains_key(&key))
    }

    fn iter_on(&self, connection: ConnectionId) -> impl Iterator<Item = &Request<T>> {
        let keys = (connection, RequestId::MIN)..=(connection, RequestId::MAX);
        self.requests.range(keys).map(|(_, request)| request)
    }

    fn sum_lengths(&self, priority: Priority, is_counted: impl Fn(&Request<T>) -> bool) -> usize {
        let requests =
            self.requests.values().filter(|it| it.priority <= priority && is_counted(it));
        requests.map(|request| request.length).sum()
    }
}
