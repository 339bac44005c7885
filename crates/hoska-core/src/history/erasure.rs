//! Erases what authors and admins retract, in bounded steps. See `journal/corrections.md`.
//!
//! Erasing prunes an event, as a deletion does. A message is pruned only if relays have it, they
//! show that its retraction stands, and no reply depends on it. It is fetched again if a reply
//! arrives or that retraction stops counting after all.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{MAX_PAGE_LENGTH, Sequence};
use hoska_gate::Change;
use hoska_group::{Content, Group, SyncProgress};
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::events::buckets::MESSAGE_CLASSES;
use crate::events::records::{parse_envelope, prune_entry};
use crate::history::correction_table::Corrections;
use crate::history::corrections::Effect;
use crate::history::draft_identity::DraftIdentity;
use crate::history::early_marks::{self, EarlyMark};
use crate::history::erased::{Erased, ErasedMessages};
use crate::history::stored::StoredMessage;
use crate::history::{attachments, corrections, scan, stored};
use crate::permits::blockers;
use crate::transaction::Transaction;

/// The retracted messages that share one search for replies.
const MAX_READY_COUNT: usize = 4096;
/// After this many requests, an erasure no longer waits for a chunk that was being downloaded.
const MAX_REQUEST_COUNT: u32 = 16;
/// In a network with retention, an older message is only hidden. An earlier period may have been short.
const MAX_AGE_SECONDS: u64 = 7 * 86_400;

/// One pass over the pending erasures. No index has the replies, because it would slow every
/// catch-up, so the pass searches the feed after the oldest message that it could erase.
#[derive(Clone, Default)]
pub struct ErasurePass {
    /// The last pending erasure that it has reviewed.
    cursor: Option<EventId>,
    /// The messages that nothing but a reply would keep, each with whether it has found one.
    ready: BTreeMap<EventId, (Topic, bool)>,
    /// The feed entry up to which none of those has a further reply.
    searched_sequence: Option<Sequence>,
    is_searching: bool,
    /// The network's retention period, if it has ever had one.
    retention_seconds: Option<u32>,
}

/// What a step has done.
pub enum ErasureStep {
    /// It has pruned the events at these feed sequences.
    Erased(BTreeSet<Sequence>),
    Advanced,
    /// What remains pending waits for relays.
    Finished,
}

/// What must happen next to the target of a retraction.
enum Review {
    Done,
    Waiting,
    ErasedChunks,
    Ready(Box<StoredMessage>),
}

impl ErasurePass {
    pub fn set_retention(&mut self, retention_seconds: Option<u32>) {
        self.retention_seconds = retention_seconds;
    }

    /// Examines up to `max_count` retractions, or erases as many events.
    pub fn run_step(
        &mut self,
        transaction: &mut Transaction,
        max_count: usize,
    ) -> Result<ErasureStep, Error> {
        if self.is_searching {
            return self.erase_ready_messages(transaction, max_count);
        }
        let erasures = Corrections::new(*transaction.gate).list_erasures(self.cursor, max_count)?;
        for &(target, topic) in &erasures {
            match review_target(transaction, topic, target, max_count, self.retention_seconds)? {
                Review::Done | Review::Waiting => {}
                Review::ErasedChunks => return Ok(ErasureStep::Erased(BTreeSet::new())),
                Review::Ready(message) => {
                    let sequence = self.searched_sequence.unwrap_or(Sequence::MAX);
                    self.searched_sequence = Some(sequence.min(message.sequence));
                    self.ready.insert(target, (topic, false));
                }
            }
            self.cursor = Some(target);
        }
        self.is_searching =
            !self.ready.is_empty() && (erasures.is_empty() || self.ready.len() >= MAX_READY_COUNT);
        Ok(if erasures.is_empty() && !self.is_searching {
            ErasureStep::Finished
        } else {
            ErasureStep::Advanced
        })
    }

    fn erase_ready_messages(
        &mut self,
        transaction: &mut Transaction,
        max_count: usize,
    ) -> Result<ErasureStep, Error> {
        let after = self.searched_sequence.unwrap_or(0);
        for entry in transaction.gate.read_feed(
            after,
            4 * scan::MAX_STEP_LENGTH,
            4 * scan::MAX_STEP_BYTES,
        )? {
            self.searched_sequence = Some(entry.sequence);
            if matches!(entry.change, Change::Applied | Change::Opaque)
                && let Ok(envelope) = parse_envelope(entry.id, entry.payload)
                && let Some((_, has_reply)) =
                    envelope.header().get_parent().and_then(|id| self.ready.get_mut(&id))
            {
                *has_reply = true;
            }
        }
        if self.searched_sequence < Some(transaction.gate.get_counts().last_sequence) {
            return Ok(ErasureStep::Advanced);
        }
        let (mut sequences, mut review_count) = (BTreeSet::new(), 0);
        while sequences.len().max(review_count) < max_count
            && let Some((target, (topic, has_reply))) = self.ready.pop_first()
        {
            review_count += 1;
            // Any event may have arrived since the first review.
            if let Review::Ready(message) =
                review_target(transaction, topic, target, 0, self.retention_seconds)?
            {
                sequences.extend(erase_message(transaction, *message, has_reply)?);
                Corrections::new(*transaction.gate).finish_erasure(topic, target)?;
            }
        }
        if self.ready.is_empty() {
            (self.is_searching, self.searched_sequence) = (false, None);
        }
        Ok(if sequences.is_empty() {
            ErasureStep::Advanced
        } else {
            ErasureStep::Erased(sequences)
        })
    }
}

/// Stores the content of the duplicate `envelope` if it was erased and is needed again.
pub fn restore_message(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    let (topic, id, table) =
        (envelope.topic(), envelope.id(), ErasedMessages::new(*transaction.gate));
    if !MESSAGE_CLASSES.contains(&envelope.header().class) {
        return Ok(());
    }
    let Some((_, Erased { target, has_reply, .. })) = table.find_remainder(id)? else {
        return Ok(());
    };
    let is_retracted = find_retracted_message(transaction, topic, target)?.is_some();
    if is_retracted && !has_reply {
        return Ok(());
    }
    table.delete_remainder(id)?;
    transaction.gate.restore_payload(id, envelope.bytes())?;
    transaction.records.record_completion(&transaction.gate, id)?;
    // The feed may have been read without the message.
    Ok(if is_retracted { Ok(()) } else { transaction.gate.record_flag(id) }?)
}

/// Has the messages reviewed that are erased for an admin of `group` whose grant may be void. Unlike
/// an exclusion, that marks no retraction.
pub fn queue_void_retractions(transaction: &Transaction, group: &Group) -> Result<(), Error> {
    let retractions = ErasedMessages::new(*transaction.gate).list_admin_retractions(group.id())?;
    for rows in retractions.chunk_by(|first, second| first.0 == second.0) {
        if group.has_void_admin_grant(rows[0].0) {
            let corrections = Corrections::new(*transaction.gate);
            rows.iter().try_for_each(|&(_, id)| corrections.queue_erasure(group.id(), id))?;
        }
    }
    Ok(())
}

/// Returns the message `id` with its retraction, if one counts.
fn find_retracted_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<Option<(StoredMessage, Effect)>, Error> {
    let mut find = || {
        let message = stored::find_message(transaction, topic, id)?;
        let Some(message) = message
            .filter(|it| it.body.content.is_shown() && it.envelope.header().class != Class::Bulk)
        else {
            return Ok(None);
        };
        let effect = corrections::find_effect(transaction, &message)?;
        Ok(effect.filter(Effect::is_retraction).map(|retraction| (message, retraction)))
    };
    match find() {
        Err(Error::DamagedEvent(_)) => Ok(None),
        result => result,
    }
}

/// Returns whether the device has caught up with the exclusions that relays have, and none of them can
/// still mark `retraction`. Once relays have that, the final cutoff of a later exclusion covers it.
fn is_retraction_confirmed(
    transaction: &mut Transaction,
    topic: Topic,
    retraction: &Effect,
) -> Result<bool, Error> {
    // A former member learns of no further exclusion.
    if !transaction.groups.is_live_in(topic)? {
        return Ok(transaction.freshness.is_connected());
    }
    if transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly
        || transaction.gate.get_counts().pending > 0
        || blockers::find_blocker(transaction, topic)?.is_some()
    {
        return Ok(false);
    }
    let Some(author) = retraction.event.as_ref().map(|it| it.author.author) else {
        return Ok(true);
    };
    let group = transaction.groups.get_joined_group(topic)?;
    let cutoffs = group.find_cutoffs(author);
    Ok(group.is_live(author)
        || (!cutoffs.is_empty() && cutoffs.iter().all(|cutoff| !cutoff.is_provisional)))
}

/// Erases up to `max_chunk_count` chunks of the file of `target`, or ends its pending erasure if
/// nothing is to be erased.
fn review_target(
    transaction: &mut Transaction,
    topic: Topic,
    target: EventId,
    max_chunk_count: usize,
    retention_seconds: Option<u32>,
) -> Result<Review, Error> {
    let Some((message, retraction)) = find_retracted_message(transaction, topic, target)? else {
        for id in ErasedMessages::new(*transaction.gate).list_erased_ids(target)? {
            if stored::find_message(transaction, topic, id)?.is_some() {
                transaction.gate.request_payload(id, topic)?;
            }
        }
        if transaction.gate.find_sequence(target)?.is_none()
            && transaction.keyring.has_secret_for(target)?
        {
            early_marks::insert_early_mark(transaction, target.to_short(), EarlyMark::Retracted)?;
        }
        Corrections::new(*transaction.gate).finish_erasure(topic, target)?;
        return Ok(Review::Done);
    };
    // Devices have the only copies of what relays have expired, and a thief could retract it all.
    let age_seconds =
        transaction.environment.get_unix_seconds().abs_diff(message.body.sent_at_seconds);
    if retention_seconds.is_some_and(|it| age_seconds > MAX_AGE_SECONDS.min(u64::from(it) / 2)) {
        Corrections::new(*transaction.gate).finish_erasure(topic, target)?;
        return Ok(Review::Done);
    }
    if !is_retraction_confirmed(transaction, topic, &retraction)? {
        return Ok(Review::Waiting);
    }
    let mut chunk_ids = BTreeSet::new();
    if matches!(message.body.content, Content::Attachment(_)) {
        let manifests = attachments::list_manifests(transaction, topic, target)?;
        chunk_ids.extend(manifests.into_iter().flat_map(|manifest| manifest.chunks));
    }
    let edit_ids =
        Corrections::new(*transaction.gate).list_edits(target, message.author.author.user)?;
    let unsaved_ids = transaction.uploads.list_ids()?;
    if chunk_ids
        .iter()
        .chain(&edit_ids)
        .chain([&target, &retraction.id])
        .any(|id| unsaved_ids.contains(id))
    {
        return Ok(Review::Waiting);
    }
    if erase_chunks(transaction, &message, &chunk_ids, max_chunk_count)? {
        return Ok(Review::ErasedChunks);
    }
    // Only the message names its chunks, so it stays until those in transit are erased.
    for &id in &chunk_ids {
        if transaction.gate.is_newly_requested(id, MAX_REQUEST_COUNT)? {
            return Ok(Review::Waiting);
        }
        transaction.gate.cancel_request(id)?;
    }
    // An import may be the only copy, and a queued reply needs its parent like a sealed one.
    let drafts = transaction.operations.list_unsaved(topic, MAX_PAGE_LENGTH)?;
    let is_waiting = transaction.imports.count_unsaved_imports(Some(topic))? > 0
        || drafts.len() == MAX_PAGE_LENGTH
        || drafts.iter().any(|draft| draft.parent == Some(target));
    Ok(if is_waiting { Review::Waiting } else { Review::Ready(Box::new(message)) })
}

/// Returns whether it has erased any.
fn erase_chunks(
    transaction: &mut Transaction,
    message: &StoredMessage,
    ids: &BTreeSet<EventId>,
    max_count: usize,
) -> Result<bool, Error> {
    let (topic, mut entries) = (message.envelope.topic(), Vec::new());
    for &id in ids {
        if entries.len() >= max_count {
            break;
        }
        // A manifest can name the chunks of another user's file.
        let chunk = stored::find_message(transaction, topic, id);
        if stored::skip_damaged(transaction, chunk)?
            .flatten()
            .is_some_and(|it| it.author.author == message.author.author)
            && let Some(entry) = transaction.gate.find_entry(id)?
        {
            entries.extend(prune_entry(entry, topic, Class::Bulk)?);
        }
    }
    if !entries.is_empty() {
        transaction.gate.shrink_entries(&entries)?;
        transaction.imports.discount_imports(topic, entries.len())?;
    }
    Ok(!entries.is_empty())
}

/// Prunes the edits of `message`, and itself unless it `has_reply`. Returns their feed sequences.
fn erase_message(
    transaction: &mut Transaction,
    message: StoredMessage,
    has_reply: bool,
) -> Result<Vec<Sequence>, Error> {
    let (topic, target) = (message.envelope.topic(), message.envelope.id());
    let mut events = Vec::new();
    for id in Corrections::new(*transaction.gate).list_edits(target, message.author.author.user)? {
        let edit = stored::find_message(transaction, topic, id);
        events.extend(stored::skip_damaged(transaction, edit)?.flatten());
    }
    events.extend((!has_reply).then_some(message));
    let mut entries = Vec::new();
    for event in events.iter().filter(|event| event.erased.is_none()) {
        let id = event.envelope.id();
        let Some(entry) = transaction.gate.find_entry(id)? else { continue };
        let draft_hash = DraftIdentity::from_message(event).map(|draft| draft.compute_hash());
        let erased = Erased { target, has_reply: false, draft_hash };
        ErasedMessages::new(*transaction.gate).insert_remainder(topic, id, &event.body, erased)?;
        entries.extend(prune_entry(entry, topic, Class::Urgent)?);
    }
    transaction.gate.shrink_entries(&entries)?;
    Ok(Vec::from_iter(entries.iter().map(|entry| entry.sequence)))
}
