//! Publishes events until two relays have signed receipts for them.

mod batch;
mod dependencies;
mod dispatch;
mod held_imports;
mod late_receipts;
mod repair;
mod responses;
mod retries;
mod table;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::RequestId;
use hoska_wire::{Class, EventId, Topic};
use rand::rngs::StdRng;

use self::batch::{Batch, BatchKey, Part, UploadPriority, split_envelopes};
use self::held_imports::HeldImports;
use self::late_receipts::LateReceipts;
use self::repair::Bucket;
pub(super) use self::repair::Repair;
use self::table::BatchTable;
use crate::estimator::RelayClock;
use crate::links::Links;
use crate::path::Route;
use crate::store::{FIRST_DEMOTED_POSITION, SyncStore, UploadPosition, UploadReport};
use crate::work_table::{Limits, WorkTable};
use crate::{ConnectionId, STORE_RETRY_DELAY, Time};
use hoska_base::Error;

const MAX_BATCH_COUNT: usize = 1024;
/// The most unsaved bytes of one priority in memory. It is reached only while batches cannot be
/// saved, such as with a single relay; the rest then waits in the store.
const MAX_RETAINED_LENGTH: usize = 4 << 20;
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);
const DEMOTED_CURSOR_INDEX: usize = Class::ALL.len();

/// How far the upload queue of one class has been read.
#[derive(Clone, Copy)]
struct QueueCursor {
    after: UploadPosition,
    has_more: bool,
}

pub(super) struct Publisher {
    table: BatchTable,
    /// Indexed by class, or by [`DEMOTED_CURSOR_INDEX`].
    cursors: [QueueCursor; 5],
    repairs: BTreeMap<Bucket, Repair>,
    held_imports: HeldImports,
    late_receipts: LateReceipts,
    /// Refusals for missing dependencies, which need the store.
    missing_dependencies: Vec<(BatchKey, Vec<EventId>)>,
    /// The bytes of key events that this dispatch has loaded for repairs and dependencies.
    loaded_key_length: usize,
    /// The events of repairs that this dispatch has looked up and not loaded.
    skipped_count: usize,
    /// The topic whose repairs have last reached the limit of `skipped_count`. Others precede it.
    throttled_topic: Option<Topic>,
    /// The topics whose refused imports relays would now accept.
    unblocked_topics: BTreeSet<Topic>,
    /// The topics whose repairs may contain imports, which no other member would upload.
    pub imported_topics: BTreeSet<Topic>,
    /// The repairs of those topics that have got two receipts, until the client takes them.
    pub saved_imports: Vec<(Topic, Vec<EventId>)>,
    /// When to continue, if this dispatch has loaded or skipped its share.
    resume_time: Option<Time>,
    reports: Vec<UploadReport>,
    first_report_time: Option<Time>,
    work: WorkTable<Part>,
    clocks: BTreeMap<ConnectionId, RelayClock>,
    /// The size of the batches that are loaded.
    batch_length: usize,
    /// The batch that is retried for all those of its topic and priority that the replicas do not
    /// save.
    retrying_keys: BTreeMap<(Topic, UploadPriority), BatchKey>,
    /// The unanswered probe of each connection, and when it was sent.
    probes: BTreeMap<ConnectionId, (RequestId, Time)>,
    /// Those that have left a publish unanswered, and have forwarded no receipt since.
    failed_connections: BTreeSet<ConnectionId>,
    /// The newest subscribed connection so far.
    last_connection: Option<ConnectionId>,
    store_retry_time: Option<Time>,
    rng: StdRng,
}

impl Publisher {
    pub fn new(rng: StdRng) -> Self {
        Self {
            table: BatchTable::default(),
            cursors: [0, 0, 0, 0, FIRST_DEMOTED_POSITION]
                .map(|after| QueueCursor { after, has_more: true }),
            repairs: BTreeMap::new(),
            held_imports: HeldImports::default(),
            late_receipts: LateReceipts::default(),
            missing_dependencies: Vec::new(),
            loaded_key_length: 0,
            skipped_count: 0,
            throttled_topic: None,
            unblocked_topics: BTreeSet::new(),
            imported_topics: BTreeSet::new(),
            saved_imports: Vec::new(),
            resume_time: None,
            reports: Vec::new(),
            first_report_time: None,
            work: WorkTable::new(Limits::UPLINK),
            clocks: BTreeMap::new(),
            batch_length: 0,
            retrying_keys: BTreeMap::new(),
            probes: BTreeMap::new(),
            failed_connections: BTreeSet::new(),
            last_connection: None,
            store_retry_time: None,
            rng,
        }
    }

    pub fn notice_new_uploads(&mut self) {
        self.cursors.iter_mut().for_each(|cursor| cursor.has_more = true);
    }

    pub fn record_import(&mut self, topic: Topic) {
        self.held_imports.record_import(topic);
    }

    /// Returns the topics of which relays now have the dependency or the space that refused imports need.
    pub fn take_unblocked_topics(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.unblocked_topics)
    }

    /// Returns whether events of `topic` are being sent, or may be queued behind others.
    pub fn is_publishing(&self, topic: Topic) -> bool {
        let has_backlog = self.is_repairing() || self.cursors.iter().any(|cursor| cursor.has_more);
        self.table.is_active() && (has_backlog || self.table.has_active_batch(topic))
    }

    /// Returns whether a publish is overdue or refused, or has found no path with room.
    pub fn is_saturated(&self) -> bool {
        self.cursors.iter().any(|cursor| cursor.has_more)
            || UploadPriority::ALL
                .iter()
                .any(|priority| self.table.iter_ready(*priority).next().is_some())
            || self.table.has_upload()
            || self.work.is_delayed()
    }

    /// Returns the estimated bytes per second of the uplink. Without a backlog, that is a lower bound.
    pub fn get_uplink_rate(&self) -> f64 {
        self.work.get_device_window() as f64 / self.work.latency.get_target().as_secs_f64()
    }

    /// Returns how long a query waits behind the publishes in flight.
    pub fn get_queue_delay(&self) -> Duration {
        self.work.get_queue_delay()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.store_retry_time.or_else(|| {
            let batch_deadline = self.table.get_first_deadline().map(|(time, _)| time);
            (self.work.get_deadline().into_iter())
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
        store: &mut impl SyncStore,
        links: &mut Links,
        routes: &[Route],
        now: Time,
    ) -> Result<(), Error> {
        self.work.retain_connections(|connection| links.get(connection).is_some());
        self.clocks.retain(|connection, _| links.get(*connection).is_some());
        self.failed_connections.retain(|connection| links.get(*connection).is_some());
        self.work.latency.local_delay = links.local_delay;
        self.work.overload_end_time = links.get_overload_end_time();
        let newest = routes.iter().map(|route| route.connection).max();
        if newest > self.last_connection {
            self.last_connection = newest;
            self.restart_batches();
        }
        (self.loaded_key_length, self.skipped_count) = (0, 0);
        self.held_imports.advance(self.get_uplink_rate(), now);
        let result = self.use_store(now, |publisher| {
            publisher.expire_batches(links, now);
            publisher.send_probes(links, now);
            if publisher.is_idle() {
                return Ok(());
            }
            let paths = publisher.list_paths(routes);
            publisher.send_hedge(links, &paths, now);
            while publisher.may_load_keys()
                && let Some((key, ids)) = publisher.missing_dependencies.pop()
            {
                publisher.supply_dependencies(store, key, &ids)?;
            }
            // A repair can wake batches of the priorities before its own.
            let pass_count = if publisher.is_repairing() { 2 } else { 1 };
            std::iter::repeat_n(UploadPriority::ALL, pass_count).flatten().try_for_each(
                |priority| publisher.fill_priority(store, links, &paths, priority, now),
            )
        });
        self.resume_time = (!self.may_load_repairs()).then_some(now);
        result
    }

    /// Records receipts and refusals in the store. A device that `is_receiving` collects them for
    /// a while, so that they do not double its commits. Returns whether it has recorded any.
    pub fn commit_reports(
        &mut self,
        store: &mut impl SyncStore,
        is_receiving: bool,
        now: Time,
    ) -> Result<bool, Error> {
        if self.reports.is_empty() {
            return Ok(false);
        }
        let first_report_time = *self.first_report_time.get_or_insert(now);
        if is_receiving && now < first_report_time + MAX_REPORT_DELAY {
            return Ok(false);
        }
        self.use_store(now, |publisher| {
            store.record_uploads(&publisher.reports)?;
            (publisher.reports, publisher.first_report_time) = (Vec::new(), None);
            Ok(())
        })?;
        Ok(self.reports.is_empty())
    }

    /// Returns whether there is no batch, and no input from which to load one.
    fn is_idle(&self) -> bool {
        self.table.is_empty()
            && !self.cursors.iter().any(|cursor| cursor.has_more)
            && !self.is_repairing()
            && self.held_imports.is_empty()
            && self.missing_dependencies.is_empty()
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

    /// Adds batches to `priority`, and returns false if it has no more input.
    fn load_batches(
        &mut self,
        store: &mut impl SyncStore,
        priority: UploadPriority,
        max_length: usize,
    ) -> Result<bool, Error> {
        self.batch_length = max_length;
        let class = match priority {
            UploadPriority::Control | UploadPriority::Acknowledgment => Class::Control,
            UploadPriority::Urgent => Class::Urgent,
            UploadPriority::Message => Class::Message,
            UploadPriority::UrgentImport | UploadPriority::Repair | UploadPriority::BulkRepair => {
                return self.load_repair(store, priority);
            }
            UploadPriority::Bulk => Class::Bulk,
        };
        let index = if priority == UploadPriority::Acknowledgment {
            DEMOTED_CURSOR_INDEX
        } else {
            class as usize
        };
        let cursor = &mut self.cursors[index];
        if !cursor.has_more {
            return Ok(false);
        }
        let mut uploads = store.list_uploads(class, cursor.after, MAX_BATCH_COUNT, max_length)?;
        if priority == UploadPriority::Control {
            uploads.retain(|upload| upload.position < FIRST_DEMOTED_POSITION);
        }
        cursor.has_more = !uploads.is_empty();
        cursor.after = uploads.last().map_or(cursor.after, |upload| upload.position);
        let mut topics = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for upload in uploads {
            let (envelopes, positions) = topics.entry(upload.envelope.topic()).or_default();
            positions.push(upload.position);
            envelopes.push(upload.envelope);
        }
        for (topic, (envelopes, mut positions)) in topics {
            // The last upload exceeds `max_length`, and would otherwise be a batch of its own.
            for envelopes in split_envelopes(envelopes, 2 * max_length) {
                let positions = positions.drain(..envelopes.len()).collect();
                let batch = Batch::new(topic, envelopes, positions);
                self.table.insert(priority, 0, batch);
            }
        }
        Ok(cursor.has_more)
    }
}
