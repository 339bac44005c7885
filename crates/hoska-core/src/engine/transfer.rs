//! Export and import: the same envelopes that relays carry, without a connection.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{ImportCounts, Sequence};
use hoska_gate::Change;
use hoska_store::reserve::Priority;
use hoska_wire::{Envelope, EventId, Topic};

use crate::engine::Engine;
use crate::events::admission::Source;
use crate::events::imports::find_first_new_epochs;
use crate::events::records::parse_envelope;
use crate::history::completion;
use crate::ingest;
use crate::membership::exclusion_reviews;
use crate::permits::outbox_blockers;
use crate::permits::permit::Timing;
use crate::standing::{merges, updates};
use crate::tasks::{queued_changes, rounds, withheld_imports};
use crate::transaction::Transaction;
use crate::work::group_work;

const MAX_PAGE_COUNT: usize = 1024;
const MAX_PAGE_BYTES: usize = 1 << 20;
/// Held events are listed by count, and each can be as large as an envelope.
const MAX_HELD_PAGE_COUNT: usize = 64;

/// A position in an export.
///
/// Held events come first. One that is released meanwhile moves to the end of the feed, so it can
/// be exported twice but is never skipped.
#[derive(Clone, Copy, Debug)]
pub struct ExportCursor {
    /// The last held event that was read, or `None` once all of them have been.
    held: Option<Option<EventId>>,
    /// Likewise, for the events up to `after` whose content has returned since.
    completed: Option<Option<EventId>>,
    after: Sequence,
    /// The end of the feed when the last held event had been read.
    last_sequence: Sequence,
}

impl Engine {
    /// Call it once before the checked calls of an export. They wait for relays only in the groups that
    /// have work now, because each later draft could start another wait.
    pub fn request_export(&mut self) -> Result<(), Error> {
        self.transact(group_work::load_group_work)?;
        self.restart_redials();
        // Pending attempts may precede the uplink's return too. Those for a LAN peer continue, because
        // exports could otherwise keep its drafts queued.
        for topic in self.memory.work.get_groups().clone() {
            if !self.memory.freshness.is_peer_synced(topic) {
                self.memory.freshness.redials_mut().restart_redial(topic);
            }
        }
        self.memory.work.start_export_wait();
        Ok(())
    }

    /// Commits one bounded batch of a cascade or an outbox, and returns whether there was any. Calling
    /// it until there is none keeps [`Engine::start_export`] short. No export has to follow.
    pub fn prepare_export(&mut self) -> Result<bool, Error> {
        if self.gate.get_counts().pending > 0 {
            return self.run_pending_work().map(|()| true);
        }
        self.transact(|transaction| {
            for topic in transaction.work.get_groups().clone() {
                if queued_changes::has_outbox_entries(transaction, topic)?
                    && outbox_blockers::find_outbox_blocker(transaction, topic, Timing::Immediate)?
                        .is_none_or(|blocker| blocker.to_warning().is_none())
                    && !is_skipped_by_export(transaction, topic)?
                {
                    run_export_step(transaction, topic)?;
                    // Its other work may still wait for a sync.
                    transaction.work.add_group(topic);
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Seals every queued draft that has a permit, and starts an export of held events and of the feed after `after`.
    pub fn start_export(&mut self, after: Sequence) -> Result<ExportCursor, Error> {
        self.check_sequence(after)?;
        self.transact(group_work::load_group_work)?;
        let topics = self.memory.work.get_groups().clone();
        let result = self.finish_group_work();
        if result.is_err() {
            self.memory.work.add_groups(topics);
        }
        // What the export has sealed can leave work for the next sync.
        result.and(self.transact(group_work::load_group_work))?;
        Ok(ExportCursor { held: Some(None), completed: Some(None), after, last_sequence: 0 })
    }

    /// Does the work of every group that the export does not skip, synced or not.
    fn finish_group_work(&mut self) -> Result<(), Error> {
        let mut skipped_topics = BTreeSet::new();
        loop {
            // A held removal that is ready to be applied must bind the drafts.
            while self.gate.get_counts().pending > 0 {
                self.run_pending_work()?;
            }
            let mut topics = self.memory.work.get_groups().difference(&skipped_topics);
            let Some(&topic) = topics.next() else { return Ok(()) };
            self.transact(|transaction| {
                if is_skipped_by_export(transaction, topic)? {
                    skipped_topics.insert(topic);
                    return Ok(());
                }
                run_export_step(transaction, topic)
            })?;
        }
    }

    /// Reads the next page of an export, which is empty at the end.
    pub fn read_export(&mut self, cursor: &mut ExportCursor) -> Result<Vec<Envelope>, Error> {
        let mut next = *cursor;
        let page = self.transact(|transaction| {
            if let Some(last_id) = next.held {
                let events = transaction.gate.list_held(last_id, MAX_HELD_PAGE_COUNT)?;
                next.held = events.last().map(|event| Some(event.id));
                next.last_sequence = transaction.gate.get_counts().last_sequence;
                if !events.is_empty() {
                    return events
                        .into_iter()
                        .map(|event| parse_envelope(event.id, event.payload))
                        .collect();
                }
            }
            let mut page = Vec::new();
            while page.is_empty()
                && let Some(last_id) = next.completed
            {
                let ids = transaction.records.list_completed_events(
                    &transaction.gate,
                    next.after,
                    last_id,
                    MAX_HELD_PAGE_COUNT,
                )?;
                next.completed = ids.last().map(|&id| Some(id));
                for id in ids {
                    page.extend(
                        transaction.records.find_envelope(id)?.filter(|event| !event.is_pruned()),
                    );
                }
            }
            while page.is_empty() && next.after < next.last_sequence {
                for entry in
                    transaction.gate.read_feed(next.after, MAX_PAGE_COUNT, MAX_PAGE_BYTES)?
                {
                    next.after = entry.sequence;
                    if !matches!(entry.change, Change::Expired | Change::Flagged) {
                        let envelope = parse_envelope(entry.id, entry.payload)?;
                        if !envelope.is_pruned() {
                            page.push(completion::complete_key(transaction, envelope)?);
                        }
                    }
                }
            }
            Ok(page)
        })?;
        *cursor = next;
        Ok(page)
    }

    /// Stores events from a file or another device in one commit. `invalid` is always 0.
    /// A full store commits the control and urgent events, and then fails for the others.
    pub fn import(&mut self, envelopes: Vec<Envelope>) -> Result<ImportCounts, Error> {
        self.import_with_foreign_topics(envelopes, &BTreeSet::new())
    }

    /// Like [`Self::import`]. The members of `foreign_topics` use another network, so an upload of
    /// those events does not reach them, and the status counts them neither as saved nor as unsaved.
    pub fn import_with_foreign_topics(
        &mut self,
        envelopes: Vec<Envelope>,
        foreign_topics: &BTreeSet<Topic>,
    ) -> Result<ImportCounts, Error> {
        self.commit_by_priority(envelopes, |engine, envelopes, priority| {
            engine.commit_import(envelopes, foreign_topics, priority)
        })
    }

    fn commit_import(
        &mut self,
        envelopes: &[Envelope],
        foreign_topics: &BTreeSet<Topic>,
        priority: Priority,
    ) -> Result<ImportCounts, Error> {
        self.tune_store(envelopes.len())?;
        let (total_count, has_retention) = (envelopes.len() as u64, self.network.has_retention());
        self.transact(|transaction| {
            transaction.priority = priority;
            let first_epochs = find_first_new_epochs(
                &transaction.gate,
                if has_retention { envelopes } else { &[] },
            )?;
            exclusion_reviews::cut_off_before_import(transaction)?;
            withheld_imports::withhold_imports(transaction, envelopes)?;
            let mut counts = ingest::admit_all(transaction, envelopes, Source::Local)?;
            let accepted = counts.values().sum();
            updates::update_changed_groups(transaction)?;
            if accepted < total_count {
                count_duplicates(transaction, envelopes, &mut counts)?;
            }
            for (topic, event_count) in counts.into_iter().filter(|(_, count)| *count > 0) {
                let first_epoch = first_epochs.get(&topic).copied().unwrap_or(0);
                let event_count = if foreign_topics.contains(&topic) { 0 } else { event_count };

                transaction.imports.record_import(
                    topic,
                    first_epoch,
                    event_count,
                    &mut transaction.buckets,
                    transaction.changes,
                )?;
            }
            transaction.imports.record_imported_epochs(if has_retention {
                envelopes
            } else {
                &[]
            })?;
            Ok(ImportCounts { accepted, duplicate: total_count - accepted, invalid: 0 })
        })
    }
}

/// Returns true if the group's work is newer than the export's call, and has to wait for relays.
fn is_skipped_by_export(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.call_mode.has_sync_check
        && !transaction.work.is_awaited_by_export(topic)
        && rounds::awaits_relays(transaction, topic)?)
}

fn run_export_step(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    merges::expedite_merge(transaction, topic)?;
    group_work::run_group_work_step(transaction, topic, Timing::Immediate)?;
    if !transaction.work.get_groups().contains(&topic)
        && !queued_changes::has_outbox_entries(transaction, topic)?
    {
        transaction.work.end_export_wait(topic);
    }
    Ok(())
}

/// Keeps the duplicates among the admitted `envelopes`, and adds them to the accepted `counts`.
/// A file can go only when two relays have all its events, and the device's copy of one shows
/// nothing about that. A LAN peer keeps its events.
fn count_duplicates(
    transaction: &mut Transaction,
    envelopes: &[Envelope],
    counts: &mut BTreeMap<Topic, u64>,
) -> Result<(), Error> {
    let is_file = !transaction.call_mode.is_serving_peers;
    if is_file {
        counts.clear();
    }
    for envelope in envelopes {
        let is_kept = transaction.imports.keep_duplicate(&mut transaction.gate, envelope)?;
        *counts.entry(envelope.topic()).or_default() += u64::from(is_file || is_kept);
    }
    Ok(())
}
