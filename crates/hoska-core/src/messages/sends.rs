//! A send is a durable draft until its group's control events are known to be current.

use hoska_base::Error;
use hoska_base::model::{NewMessage, OperationId};
use hoska_group::NoticeItem;
use hoska_input::NewFile;
use hoska_store::reserve::Priority;
use hoska_wire::{Topic, codec};
use rand::RngExt;

use crate::authoring::restored_drafts::hash_draft;
use crate::authoring::sealer::Sealer;
use crate::authoring::{restored_drafts, rotation, sealer};
use crate::members;
use crate::messages::send_keys::{RANDOM_ID_CONTEXT, derive_file_id, hash_operation_id};
use crate::messages::{direct, drafts, send_keys};
use crate::notices;
use crate::outbox::draft::{Draft, DraftCorrection};
use crate::permits::permit::{Subject, Timing};
use crate::permits::{blockers, permit};
use crate::tasks::{lookups, queued_changes};
use crate::transaction::Transaction;

const FOLLOWS_LEAVE: &str =
    "the user's leave from the group is queued, and would precede the message";

/// With `precedes_leave`, the caller must move the drafts ahead of a queued leave.
pub fn send(
    transaction: &mut Transaction,
    topic: Topic,
    sends: Vec<(NewMessage, Option<NewFile>)>,
    precedes_leave: bool,
) -> Result<Vec<OperationId>, Error> {
    send_with_correction(transaction, topic, sends, precedes_leave, None)
}

/// Like [`send`]. `correction` makes the first send an edit or a retraction.
pub(super) fn send_with_correction(
    transaction: &mut Transaction,
    topic: Topic,
    sends: Vec<(NewMessage, Option<NewFile>)>,
    precedes_leave: bool,
    mut correction: Option<DraftCorrection>,
) -> Result<Vec<OperationId>, Error> {
    transaction.profile.get_signer()?;
    if sends.iter().any(|(message, file)| !message.urgent || file.is_some()) {
        transaction.priority = Priority::Ordinary;
    }
    let refusal = blockers::find_send_refusal(transaction, topic)?
        .or(members::find_missing_peer_refusal(transaction, topic)?);
    let follows_leave = !precedes_leave && queued_changes::has_queued_leave(transaction, topic)?;
    let refusal = refusal.or(follows_leave.then_some(FOLLOWS_LEAVE));
    let is_urgent = sends.iter().any(|(message, _)| message.urgent);
    let is_first = lookups::prepare_outbox_entry(transaction, topic)?;
    let verdict =
        permit::find_sealing_blocker(transaction, topic, Subject::Message, Timing::AfterSync)?;
    let can_seal = verdict.is_ok()
        && is_first
        && (is_urgent
            || refusal.is_some()
            || !rotation::sync_if_rotation_is_expected(transaction, topic)?);
    let key_count = sends.iter().filter(|(message, _)| message.idempotency_key.is_some()).count();
    let candidates = direct::list_repetition_candidates(transaction, topic, key_count)?;
    let mut sealer = verdict.ok().filter(|_| can_seal).map(Sealer::new);
    // Consecutive IDs keep the index inserts of a batch adjacent, here and on every recipient.
    // The content is hashed too, because recipients hide one of two drafts with the same ID, and
    // two copies of a virtual machine draw the same numbers.
    let input = codec::encode(&(transaction.environment.rng.random::<u128>(), &sends));
    let first_number = u128::from_be_bytes(hash_operation_id(RANDOM_ID_CONTEXT, &input).0);
    let mut operation_ids = Vec::new();
    for (index, (message, file)) in (0..).zip(sends) {
        let key = message.idempotency_key.as_deref();
        let send = Some((&message, file.as_ref()));
        let key_topic =
            direct::find_group_of_repeated_send(transaction, topic, &candidates, key, send)?
                .unwrap_or(topic);
        let keyed_id = key
            .map(|key| send_keys::derive_operation_id(transaction, key_topic, key))
            .transpose()?;
        let id = keyed_id.unwrap_or(OperationId(first_number.wrapping_add(index).to_be_bytes()));
        operation_ids.push(id);
        if keyed_id.is_some() && transaction.operations.has_operation(id)? {
            continue;
        }
        if let Some(refusal) = refusal {
            return Err(Error::NotPermitted(refusal.into()));
        }
        let draft = drafts::build_draft(transaction, topic, message, file)?;
        let draft = Draft { correction: correction.take(), ..draft };
        // Recipients cannot compare the files of two messages, and a key can be used again.
        let file_id = keyed_id.zip(draft.file.as_ref()).map(|(id, file)| derive_file_id(id, file));
        let position = transaction.operations.insert_operation(
            id,
            topic,
            (!can_seal).then_some(&draft),
            file_id,
        )?;
        // Only a key lets a restored device repeat a send that was never queued.
        match (&mut sealer, file_id.or(keyed_id)) {
            (None, _) => transaction.work.add_group(topic),
            (Some(_), Some(id))
                if restored_drafts::adopt_sent_draft(transaction, topic, position, id, &draft)? => {
            }
            (Some(sealer), id) => sealer::seal_operation(transaction, sealer, position, id, draft)?,
        }
    }
    Ok(operation_ids)
}

/// Deletes the unsealed operation `id`, whose content is `draft`, and tells earlier states of
/// this store if they would seal it.
pub fn cancel_draft(
    transaction: &mut Transaction,
    id: OperationId,
    draft: &Draft,
) -> Result<(), Error> {
    // Cancelling is how the user of a full device frees the space of drafts.
    transaction.priority = Priority::Deletion;
    *transaction.has_erased_secret = true;
    if !transaction.operations.delete_operation(id)? {
        return Ok(());
    }
    notices::publish_cancellation(
        transaction,
        &NoticeItem::CancelledDraft { id, hash: hash_draft(draft) },
    )
}
