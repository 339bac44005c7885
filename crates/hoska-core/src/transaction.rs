//! One atomic operation on the store, with the caches that last as long as it does.

use std::collections::BTreeSet;

use hoska_gate::Batch;
use hoska_group::Author;
use hoska_wire::Topic;

use crate::events::buckets::Buckets;
use crate::events::chains::Chains;
use crate::events::imports::Imports;
use crate::events::records::Records;
use crate::events::retention::Retention;
use crate::events::unverified_imports::UnverifiedImports;
use crate::groups::GroupCaches;
use crate::groups::invitations::Invitations;
use crate::groups::keyring::Keyring;
use crate::groups::revocations::UserLogs;
use crate::groups::state::Groups;
use crate::groups::wrap_audits::WrapAudits;
use crate::memory::Memory;
use crate::messages::acknowledgments::AcknowledgmentQueue;
use crate::messages::duplicates::Block;
use crate::messages::verifier::Verifier;
use crate::outbox::deferred_events::DeferredEvents;
use crate::outbox::operations::Operations;
use crate::outbox::uploads::{UploadState, Uploads};
use crate::row_cache::RowCache;
use hoska_base::Error;
use hoska_store::reserve::Priority;

/// A gate batch with the owners of the lower layers' tables. The modules above those add their methods.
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
    pub memory: &'a mut Memory,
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
    /// Groups that have passed [`Self::check_freshness`].
    pub checked_groups: BTreeSet<Topic>,
    /// Authors whose `after_removal` marks may be out of date.
    pub late_authors: BTreeSet<(Topic, Author)>,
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
            memory,
            priority: Priority::Essential,
            is_space_short: false,
            draft_blocks: RowCache::default(),
            acknowledgments: AcknowledgmentQueue::new(),
            changed_groups: BTreeSet::new(),
            active_groups: BTreeSet::new(),
            checked_groups: BTreeSet::new(),
            late_authors: BTreeSet::new(),
        }
    }

    /// Writes everything that the operation has deferred.
    pub fn finish_operation(&mut self) -> Result<(), Error> {
        self.update_changed_groups()?;
        self.update_late_marks()?;
        self.send_acknowledgments()?;
        self.schedule_due_rotations()?;
        self.track_new_log_events()?;
        self.flush_rows()
    }

    fn flush_rows(&mut self) -> Result<(), Error> {
        self.buckets.flush()?;
        self.chains.flush()?;
        self.draft_blocks.flush(&self.gate)
    }

    /// Runs the maintenance that the stored state calls for, which any later transaction can
    /// repeat, and commits unless `check` then fails. Call [`Self::finish_operation`] first.
    pub fn commit(
        mut self,
        check: impl FnOnce(Priority) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.uploads.save_waiting_operations(self.memory.get_save_conditions())?;
        if self.memory.may_have_undelivered_exclusions {
            self.finish_exclusion_delivery()?;
            self.track_delivered_logs()?;
        }
        let confirmation_delay = self.confirm_saved_invitations()?;
        self.flush_rows()?;
        let request_delay = self.gate.get_request_delay()?;
        check(self.priority)?;
        self.gate.commit()?;
        self.memory.request_delay = request_delay;
        self.memory.confirmation_delay = confirmation_delay;
        Ok(())
    }
}
