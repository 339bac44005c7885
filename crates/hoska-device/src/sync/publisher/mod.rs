//! Publishes events until two relays have signed receipts for them.

mod batch;
mod dependencies;
mod held_imports;
mod probe;
mod repair;
mod responses;
mod retries;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::DeviceFrame;
use hoska_wire::placement::HOME_COUNT;
use hoska_wire::{Class, EventId, Topic};
use rand::rngs::StdRng;

use self::batch::{Batch, BatchKey, BatchState, Lane, Transfer};
use self::held_imports::HeldImports;
use self::probe::send_probe;
use self::repair::Bucket;
pub(super) use self::repair::{Repair, select_route};
use self::table::BatchTable;
use super::Time;
use super::links::Links;
use super::window::Window;
use crate::Error;
use crate::replica::{Replica, UploadPosition, UploadReport};

/// About half a second of a 2G uplink.
const MIN_WINDOW: usize = 3 << 10;
/// On a fast link, late receipts more often mean a busy device than a full uplink, and a smaller
/// window would only starve its sends.
const MIN_FAST_WINDOW: usize = 32 << 10;
const MAX_WINDOW: usize = 1 << 20;
/// Several batches share the window, so that the link is busy while receipts travel.
const BATCHES_PER_WINDOW: usize = 3;
const MAX_BATCH_COUNT: usize = 1024;
/// The most unsaved bytes of one lane in memory. It is reached only while batches cannot be saved,
/// such as with a single relay; the rest then waits in the store.
const MAX_RETAINED_LENGTH: usize = 4 << 20;
/// The time that an edge has for a publish, on top of what the link needs.
const PUBLISH_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time for one byte on a 2G uplink of 50 kbit/s.
const SLOW_BYTE_TIME: Duration = Duration::from_micros(160);
/// The edge, the standby, and then each home directly.
const ROUTE_COUNT: u32 = 2 + HOME_COUNT as u32;
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// How far the upload queue of one class has been read.
#[derive(Clone, Copy)]
struct QueueCursor {
    after: UploadPosition,
    has_more: bool,
}

pub(super) struct Publisher {
    table: BatchTable,
    /// Indexed by class.
    cursors: [QueueCursor; 4],
    repairs: BTreeMap<Bucket, Repair>,
    held_imports: HeldImports,
    /// Refusals for missing dependencies, which need the replica.
    missing_dependencies: Vec<(BatchKey, Vec<EventId>)>,
    /// The bytes of key events that this dispatch has loaded for repairs and dependencies.
    loaded_key_length: usize,
    /// When to continue with those, if this dispatch has loaded its share.
    resume_time: Option<Time>,
    reports: Vec<UploadReport>,
    first_report_time: Option<Time>,
    window: Window,
    /// Until this time, the uplink counts as slower than its round trip suggests.
    slow_uplink_until: Time,
    /// Indexed by lane.
    paused_until: [Option<Time>; Lane::ALL.len()],
    store_retry_time: Option<Time>,
    rng: StdRng,
}

impl Publisher {
    pub fn new(rng: StdRng) -> Self {
        Self {
            table: BatchTable::default(),
            cursors: [QueueCursor { after: 0, has_more: true }; 4],
            repairs: BTreeMap::new(),
            held_imports: HeldImports::default(),
            missing_dependencies: Vec::new(),
            loaded_key_length: 0,
            resume_time: None,
            reports: Vec::new(),
            first_report_time: None,
            window: create_window(),
            slow_uplink_until: Time::ZERO,
            paused_until: Default::default(),
            store_retry_time: None,
            rng,
        }
    }

    pub fn notice_new_uploads(&mut self) {
        self.cursors.iter_mut().for_each(|cursor| cursor.has_more = true);
    }

    /// Returns whether events of `topic` are being sent, or may be queued behind others.
    pub fn is_publishing(&self, topic: Topic) -> bool {
        let has_backlog = self.is_repairing() || self.cursors.iter().any(|it| it.has_more);
        self.table.is_active() && (has_backlog || self.table.has_active_batch(topic))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.store_retry_time.or_else(|| {
            let batch_deadline = self.table.get_first_deadline().map(|(time, _)| time);
            self.paused_until
                .into_iter()
                .flatten()
                .chain(batch_deadline)
                .chain(self.first_report_time)
                .chain(self.resume_time)
                .chain(self.held_imports.get_deadline())
                .min()
        })
    }

    /// Applies the timeouts and sends what fits into the window.
    pub fn dispatch(
        &mut self,
        replica: &mut impl Replica,
        links: &mut Links,
        now: Time,
    ) -> Result<(), Error> {
        let edge = links.edge().and_then(|edge| links.get(edge));
        let is_fast = edge.is_some_and(|link| link.is_fast()) && now >= self.slow_uplink_until;
        self.window.set_min_size(if is_fast { MIN_FAST_WINDOW } else { MIN_WINDOW });
        self.loaded_key_length = 0;
        self.held_imports.advance(now);
        let result = self.use_store(now, |publisher| {
            publisher.expire_batches(links, now);
            while publisher.may_load_keys()
                && let Some((key, ids)) = publisher.missing_dependencies.pop()
            {
                publisher.supply_dependencies(replica, key, &ids, now)?;
            }
            // A repair can wake batches of the lanes before its own.
            let pass_count = if publisher.is_repairing() { 2 } else { 1 };
            std::iter::repeat_n(Lane::ALL, pass_count)
                .flatten()
                .try_for_each(|lane| publisher.fill_lane(replica, links, lane, now))
        });
        if self.table.sum_in_flight(Lane::Bulk) == 0 {
            links.long_upload_end = links.long_upload_end.min(now);
        }
        self.resume_time = (!self.may_load_keys()).then_some(now);
        result
    }

    /// Records receipts and refusals in the replica. A device that `is_receiving` collects them for
    /// a while, so that they do not double its commits.
    pub fn commit_reports(
        &mut self,
        replica: &mut impl Replica,
        is_receiving: bool,
        now: Time,
    ) -> Result<(), Error> {
        if self.reports.is_empty() {
            return Ok(());
        }
        let first_report_time = *self.first_report_time.get_or_insert(now);
        if is_receiving && now < first_report_time + MAX_REPORT_DELAY {
            return Ok(());
        }
        self.use_store(now, |publisher| {
            replica.record_uploads(&publisher.reports)?;
            (publisher.reports, publisher.first_report_time) = (Vec::new(), None);
            Ok(())
        })
    }

    /// Runs `operation` unless the store has failed recently.
    fn use_store(
        &mut self,
        now: Time,
        operation: impl FnOnce(&mut Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.store_retry_time = self.store_retry_time.filter(|time| *time > now);
        if self.store_retry_time.is_some() {
            return Ok(());
        }
        operation(self).inspect_err(|_| self.store_retry_time = Some(now + STORE_RETRY_DELAY))
    }

    fn fill_lane(
        &mut self,
        replica: &mut impl Replica,
        links: &mut Links,
        lane: Lane,
        now: Time,
    ) -> Result<(), Error> {
        let pause = &mut self.paused_until[lane as usize];
        *pause = pause.filter(|time| *time > now);
        if pause.is_some() || links.edge().is_none() {
            return Ok(());
        }
        while self.has_capacity(lane) {
            let next = self.table.iter_ready(lane).find(|(_, batch)| !batch.is_redundant());
            let next = next.map(|(key, _)| key);
            if next.is_none()
                && self.table.get_retained_length(lane) < MAX_RETAINED_LENGTH
                && self.load_batches(replica, lane)?
            {
                continue;
            }
            match next.or_else(|| self.table.iter_ready(lane).next().map(|(key, _)| key)) {
                Some(key) if !self.is_waiting_for_retry(key) => self.send_batch(links, key, now),
                _ => break,
            }
        }
        Ok(())
    }

    /// Lanes of lower priority do not count, so they cannot delay this one. Nor does one batch with
    /// a receipt, which may be waiting for an unreachable second relay.
    fn has_capacity(&self, lane: Lane) -> bool {
        let Some(excess) = self.table.sum_in_flight(lane).checked_sub(self.window.size()) else {
            return true;
        };
        self.table.iter_scheduled().any(|(key, batch)| {
            key.lane <= lane
                && batch.length > excess
                && batch.state.occupies_window()
                && batch.is_seeking_second_relay()
        })
    }

    /// Adds batches to `lane`, and returns false if it has no more input.
    fn load_batches(&mut self, replica: &mut impl Replica, lane: Lane) -> Result<bool, Error> {
        let class = match lane {
            Lane::Control => Class::Control,
            Lane::Urgent => Class::Urgent,
            Lane::Message => Class::Message,
            Lane::Repair => return self.load_repair(replica),
            Lane::Bulk => Class::Bulk,
        };
        let max_length = self.get_batch_length();
        let cursor = &mut self.cursors[class as usize];
        if !cursor.has_more {
            return Ok(false);
        }
        let uploads = replica.list_uploads(class, cursor.after, MAX_BATCH_COUNT, max_length)?;
        cursor.has_more = !uploads.is_empty();
        cursor.after = uploads.last().map_or(cursor.after, |upload| upload.position);
        let mut topics = BTreeMap::<Topic, (Vec<_>, Vec<_>)>::new();
        for upload in uploads {
            let (envelopes, positions) = topics.entry(upload.envelope.topic()).or_default();
            positions.push(upload.position);
            envelopes.push(upload.envelope);
        }
        for (topic, (envelopes, positions)) in topics {
            self.table.insert(lane, 0, Batch::new(topic, envelopes, positions));
        }
        Ok(cursor.has_more)
    }

    fn get_batch_length(&self) -> usize {
        self.window.size() / BATCHES_PER_WINDOW
    }

    fn send_batch(&mut self, links: &mut Links, key: BatchKey, now: Time) {
        let max_length = self.get_batch_length().max(MIN_WINDOW);
        let queued_length = self.table.sum_in_flight(Lane::Bulk);
        let edge = links.edge().and_then(|edge| links.get(edge));
        let round_trip =
            edge.map_or(Duration::ZERO, |link| link.get_bounded_round_trip() + links.local_delay);
        let tolerance = links.get_request_tolerance(now);
        let Some(batch) = self.table.get_mut(key) else { return };
        let connection = match batch.get_route() {
            0 => links.edge(),
            1 => links.standby(),
            route => (links.rank_holders(batch.topic).get(route as usize - 2))
                .and_then(|home| links.connect_directly(*home, now)),
        };
        // A batch never waits for a handshake or a silent relay, because it would occupy the window.
        let is_edge = connection == links.edge();
        let link = connection
            .and_then(|id| links.get_mut(id))
            .filter(|link| is_edge || link.is_responsive(now));
        let Some((connection, link)) = connection.zip(link) else {
            return self.retry_on_next_route(key, None, now);
        };
        let envelopes = batch.envelopes.iter().map(|envelope| envelope.bytes().clone()).collect();
        let request_id =
            link.send_request(|request_id| DeviceFrame::Publish { request_id, envelopes });
        let mut transfer_time =
            self.window.estimate_transfer_time(queued_length + batch.length, round_trip);
        if batch.has_timed_out || now < self.slow_uplink_until {
            // The first copy may still occupy a slow uplink, and each further one would delay it.
            transfer_time =
                transfer_time.max(SLOW_BYTE_TIME * (queued_length + batch.length) as u32);
        }
        let is_long = 2 * transfer_time > PUBLISH_TIMEOUT
            || (batch.envelopes.len() == 1 && batch.length > max_length);
        let transfer = match is_long {
            true => Transfer::Probed(send_probe(link, batch.topic)),
            false => Transfer::Unknown,
        };
        let timeout = now + PUBLISH_TIMEOUT + tolerance + 2 * transfer_time;
        if batch.length > MIN_WINDOW && transfer_time > PUBLISH_TIMEOUT {
            links.long_upload_end = links.long_upload_end.max(timeout);
        }
        let departure = self.window.record_departure(now);
        self.table.add_request(key, (connection, request_id));
        self.table
            .set_state(key, BatchState::InFlight { connection, departure, timeout, transfer });
    }
}

fn create_window() -> Window {
    Window::new(MIN_WINDOW, MIN_WINDOW..=MAX_WINDOW)
}
