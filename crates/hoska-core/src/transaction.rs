//! One atomic operation on the store, with the caches that last as long as it does.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use hoska_gate::Batch;
use hoska_group::Author;
use hoska_wire::{Network, RelayId, Topic};

use crate::events::buckets::Bucket;
use crate::events::chains::ChainEnds;
use crate::events::verifier::Verifier;
use crate::memory::Memory;
use crate::messages::acknowledgments::AcknowledgmentQueue;
use crate::messages::duplicates::Block;
use crate::row_cache::RowCache;
use hoska_base::Error;
use hoska_store::reserve::Priority;

/// What events wait for besides other events. The values are stored.
pub enum ConditionKind {}

impl ConditionKind {
    /// The control key of the create or key event.
    pub const CONTROL_KEY: u8 = 1;
    /// The secret of the key event.
    pub const SECRET: u8 = 2;
    /// The link of this device to a user; the ID is that of the inbox.
    pub const LINK: u8 = 3;
    /// A later release, or any other reason to evaluate an event again; the ID is the topic.
    pub const UPGRADE: u8 = 4;
}

/// A gate batch with the device's own tables. The modules of the engine each add their methods.
pub struct Transaction<'a> {
    pub gate: Batch<'a>,
    pub memory: &'a mut Memory,
    network: &'a Network,
    listed_relays: OnceCell<BTreeSet<RelayId>>,
    /// The number of the last upload that an earlier transaction has queued.
    pub previous_upload_number: u64,
    /// How much of a full disk's reserve the transaction may use.
    pub priority: Priority,
    /// Whether a large batch may not fit on the disk.
    pub is_space_short: bool,
    pub buckets: RowCache<Bucket>,
    pub chains: RowCache<ChainEnds>,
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
    pub fn new(gate: Batch<'a>, memory: &'a mut Memory, network: &'a Network) -> Self {
        memory.advance_clock();
        Self {
            previous_upload_number: memory.last_upload_number,
            verifier: Verifier::new(memory.environment.platform.get_thread_pool()),
            gate,
            memory,
            network,
            listed_relays: OnceCell::new(),
            priority: Priority::Essential,
            is_space_short: false,
            buckets: RowCache::default(),
            chains: RowCache::default(),
            draft_blocks: RowCache::default(),
            acknowledgments: AcknowledgmentQueue::new(),
            changed_groups: BTreeSet::new(),
            active_groups: BTreeSet::new(),
            checked_groups: BTreeSet::new(),
            late_authors: BTreeSet::new(),
        }
    }

    /// Returns the relays of the current directory, whose receipts alone count.
    pub fn get_listed_relays(&self) -> &BTreeSet<RelayId> {
        self.listed_relays.get_or_init(|| {
            let relays = self.find_directory().into_iter().flat_map(|it| &it.relays);
            relays.map(|relay| relay.id).collect()
        })
    }

    pub fn find_directory(&self) -> Option<&hoska_wire::Directory> {
        self.network.verify_directory().ok()
    }

    pub fn has_retention(&self) -> bool {
        self.network.has_retention()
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
        self.buckets.flush(&self.gate)?;
        self.chains.flush(&self.gate)?;
        self.draft_blocks.flush(&self.gate)
    }

    /// Runs the maintenance that the stored state calls for, which any later transaction can
    /// repeat, and commits unless `check` then fails. Call [`Self::finish_operation`] first.
    pub fn commit(
        mut self,
        check: impl FnOnce(Priority) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.save_waiting_operations()?;
        self.finish_exclusion_delivery()?;
        self.track_delivered_logs()?;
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
