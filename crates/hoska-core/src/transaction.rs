//! One atomic operation on the store, with the caches that last as long as it does.

use std::collections::{BTreeMap, BTreeSet};

use hoska_gate::Batch;
use hoska_group::{Author, DeviceId, DeviceKeys};
use hoska_store::reserve::Priority;
use hoska_sync::store::Changes;
use hoska_wire::{EventId, Topic};

use crate::environment::Environment;
use crate::events::buckets::Buckets;
use crate::events::chains::Chains;
use crate::events::draft_blocks::Block;
use crate::events::imports::Imports;
use crate::events::records::Records;
use crate::events::retention::Retention;
use crate::events::unverified_imports::UnverifiedImports;
use crate::groups::GroupCaches;
use crate::groups::invitations::Invitations;
use crate::groups::keyring::Keyring;
use crate::groups::merge_schedule::MergeSchedule;
use crate::groups::revocations::UserLogs;
use crate::groups::state::Groups;
use crate::groups::verifier::Verifier;
use crate::groups::wrap_audits::WrapAudits;
use crate::memory::answer_log::AnswerLog;
use crate::memory::change_batches::ChangeBatches;
use crate::memory::evidence::RatificationWaits;
use crate::memory::freshness::Freshness;
use crate::memory::profile::Profile;
use crate::memory::review_delays::ReviewDelays;
use crate::memory::work_queue::WorkQueue;
use crate::memory::{CallMode, Memory};
use crate::outbox::deferred_events::DeferredEvents;
use crate::outbox::operations::Operations;
use crate::outbox::uploads::{UploadState, Uploads};
use crate::row_cache::RowCache;

/// The messages to acknowledge, by group and by the device that sent them.
pub type AcknowledgmentQueue = BTreeMap<(Topic, DeviceId), (DeviceKeys, Vec<EventId>)>;

/// A gate batch, the owners of the four lowest layers, and the tasks that run before the commit.
/// It has no rules: those are the functions of the modules above it.
pub struct Transaction<'a> {
    pub gate: Batch<'a>,
    pub records: Records<'a>,
    pub buckets: Buckets<'a>,
    pub chains: Chains<'a>,
    pub imports: Imports<'a>,
    pub unverified_imports: UnverifiedImports<'a>,
    pub retention: Retention<'a>,
    pub groups: Groups<'a>,
    pub keyring: Keyring<'a>,
    pub wrap_audits: WrapAudits<'a>,
    pub user_logs: UserLogs<'a>,
    pub invitations: Invitations<'a>,
    pub operations: Operations<'a>,
    pub uploads: Uploads<'a>,
    pub deferred_events: DeferredEvents<'a>,
    pub environment: &'a mut Environment,
    pub profile: &'a mut Profile,
    pub freshness: &'a mut Freshness,
    pub work: &'a mut WorkQueue,
    pub merge_schedule: &'a mut MergeSchedule,
    pub change_batches: &'a mut ChangeBatches,
    pub review_delays: &'a mut ReviewDelays,
    pub ratification_waits: &'a mut RatificationWaits,
    pub answer_log: &'a mut AnswerLog,
    pub changes: &'a mut Changes,
    pub has_erased_secret: &'a mut bool,
    pub call_mode: CallMode,
    /// How much of a full disk's reserve the transaction may use.
    pub priority: Priority,
    /// Whether a large batch may not fit on the disk.
    pub is_space_short: bool,
    pub draft_blocks: RowCache<Block>,
    pub verifier: Verifier,
    pub acknowledgments: AcknowledgmentQueue,
    /// Groups whose members or devices have changed, and whose derived rows are not updated yet.
    pub changed_groups: BTreeSet<Topic>,
    /// Groups with new messages, whose keys may be due for rotation.
    pub active_groups: BTreeSet<Topic>,
    /// Groups that have passed [`crate::tasks::rounds::check_freshness`].
    pub checked_groups: BTreeSet<Topic>,
    /// Authors whose `after_removal` marks may be out of date.
    pub late_authors: BTreeSet<(Topic, Author)>,
    /// Stored events that a query has found damaged, and that must be requested again.
    pub damaged_ids: Vec<EventId>,
    /// Whether any mark waits for its message. `None` until that is first needed.
    pub has_early_marks: Option<bool>,
}

impl<'a> Transaction<'a> {
    pub fn new(
        gate: Batch<'a>,
        memory: &'a mut Memory,
        caches: &'a mut GroupCaches,
        upload_state: &'a mut UploadState,
    ) -> Self {
        memory.advance_clock();
        Self {
            verifier: Verifier::new(memory.environment.platform.get_thread_pool()),
            records: Records::new(*gate),
            buckets: Buckets::new(*gate),
            chains: Chains::new(*gate),
            imports: Imports::new(*gate),
            unverified_imports: UnverifiedImports::new(*gate),
            retention: Retention::new(*gate),
            groups: Groups::new(*gate, &mut caches.states),
            keyring: Keyring::new(*gate, &mut caches.keys),
            wrap_audits: WrapAudits::new(*gate, &mut caches.audits),
            user_logs: UserLogs::new(*gate, &mut caches.logs),
            invitations: Invitations::new(*gate),
            operations: Operations::new(*gate),
            uploads: Uploads::new(*gate, upload_state),
            deferred_events: DeferredEvents::new(*gate),
            gate,
            environment: &mut memory.environment,
            profile: &mut memory.profile,
            freshness: &mut memory.freshness,
            work: &mut memory.work,
            merge_schedule: &mut memory.merge_schedule,
            change_batches: &mut memory.change_batches,
            review_delays: &mut memory.review_delays,
            ratification_waits: &mut memory.ratification_waits,
            answer_log: &mut memory.answer_log,
            changes: &mut memory.changes,
            has_erased_secret: &mut memory.has_erased_secret,
            call_mode: memory.call_mode,
            priority: Priority::Essential,
            is_space_short: false,
            draft_blocks: RowCache::default(),
            acknowledgments: AcknowledgmentQueue::new(),
            changed_groups: BTreeSet::new(),
            active_groups: BTreeSet::new(),
            checked_groups: BTreeSet::new(),
            late_authors: BTreeSet::new(),
            damaged_ids: Vec::new(),
            has_early_marks: None,
        }
    }
}
