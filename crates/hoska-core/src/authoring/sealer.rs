//! Turns drafts into events under the key that the send rule selects.

use std::sync::Arc;

use hoska_base::Error;
use hoska_group::{
    Content, Group, KeySelection, KeyUsage, MessageDraft, OperationId, open_message, seal_message,
};
use hoska_wire::{Class, Envelope, EventId, Topic};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::authoring::rotation;
use crate::events::admission::{Source, offer_event};
use crate::events::buckets::MESSAGE_CLASSES;
use crate::events::chains::Link;
use crate::groups::keyring::{KeyAccess, ReadKey};
use crate::history::{deletions, stored};
use crate::members;
use crate::outbox::draft::Draft;
use crate::permits::invitations;
use crate::permits::permit::SealPermit;
use crate::processors::message_events;
use crate::tasks::rounds;
use crate::transaction::Transaction;

/// On a 2G uplink, a chunk delays the text behind it by less than three seconds.
const CHUNK_SIZE: usize = 16 << 10;
/// It must change with [`CHUNK_SIZE`] and with the encoding of a chunk, or a nonce could be reused
/// for another plaintext.
const CHUNK_SEED_CONTEXT: &str = "hoska v1 chunk nonce seed";

/// Seals consecutive drafts of one group within one transaction.
pub struct Sealer {
    permit: SealPermit,
    /// The key of the previous draft, so that a batch reads its totals once.
    current: Option<CurrentKey>,
}

struct CurrentKey {
    key: Arc<ReadKey>,
    message_count: u32,
    next_counter: u32,
}

impl Sealer {
    pub fn new(permit: SealPermit) -> Self {
        Self { permit, current: None }
    }
}

/// Seals and applies the draft of the operation at `position`, and queues its events.
pub fn seal_operation(
    transaction: &mut Transaction,
    sealer: &mut Sealer,
    position: i64,
    operation_id: Option<OperationId>,
    draft: Draft,
) -> Result<(), Error> {
    let Draft { parent, class, sent_at_seconds, .. } = draft;
    let topic = sealer.permit.get_topic();
    let mut current = select_key(transaction, sealer, draft.get_required_key())?;
    debug_assert!(
        transaction.groups.get_joined_group(topic)?.contains(current.key.view.id),
        "the selected key is not one of group {topic}, for which the permit is"
    );
    let chunks = seal_chunks(transaction, &current.key, operation_id, &draft)?;
    let content = draft.to_content(chunks.iter().map(Envelope::id).collect());
    for chunk in &chunks {
        submit_message(transaction, &current.key, position, chunk)?;
    }
    let author = transaction.profile.get_signer()?.as_local().to_author();
    let previous = transaction.chains.get_ends(topic, author)?.tips.last().copied();
    let link = select_previous_link(transaction, topic, &current.key, previous)?;
    let message = MessageDraft {
        class,
        parent: parent.map(|(id, _)| id),
        counter: current.next_counter,
        sequence: previous.map_or(0, |(sequence, _)| sequence.saturating_add(1)),
        previous: link,
        sent_at_seconds,
        operation_id,
        content: &content,
    };
    let (signer, rng) = (transaction.profile.get_signer()?, &mut transaction.environment.rng);
    let ReadKey { view, content_key, .. } = &*current.key;
    let envelope = seal_message(signer.as_local(), view, content_key, &message, rng)?;
    submit_message(transaction, &current.key, position, &envelope)?;
    transaction.operations.record_sealed_operation(position, envelope.id())?;
    if sealer.permit.is_unsynced() {
        let last_sync_ms =
            transaction.freshness.evidence().find_last_sync_time(&transaction.groups, topic)?;
        transaction.operations.mark_unsynced(envelope.id(), last_sync_ms)?;
    }
    current.message_count += 1;
    current.next_counter = current.next_counter.saturating_add(1);
    sealer.current = Some(current);
    Ok(())
}

/// Starts a new branch if the frontier has lost the higher key of the `previous` message. A reader
/// that lacks part of a chain relies on its epochs never decreasing.
fn select_previous_link(
    transaction: &mut Transaction,
    topic: Topic,
    key: &ReadKey,
    previous: Option<Link>,
) -> Result<Option<EventId>, Error> {
    let Some((_, id)) = previous else { return Ok(None) };
    let is_ordered = id.key_prefix() == key.view.id.key_prefix()
        || transaction.groups.get_joined_group(topic)?.find_message_epoch(id)
            <= Some(key.view.epoch);
    Ok(is_ordered.then_some(id))
}

fn select_key(
    transaction: &mut Transaction,
    sealer: &mut Sealer,
    parent_key: Option<EventId>,
) -> Result<CurrentKey, Error> {
    let topic = sealer.permit.get_topic();
    let mut previous = sealer.current.take();
    if previous.is_none() {
        rounds::check_freshness(transaction, topic)?;
        if let Some(refusal) = members::find_missing_peer_refusal(transaction, topic)? {
            return Err(Error::NotPermitted(refusal.into()));
        }
        rotation::rotate_before_message(transaction, topic)?;
    }
    // Without relays, no round trip hides the audit, and nothing would carry a repair.
    let defers_audit = !sealer.permit.is_unsynced()
        && transaction.wrap_audits.can_defer(&*transaction.groups.get_joined_group(topic)?);
    let mut key_id =
        apply_send_rule(transaction, topic, parent_key, previous.as_ref(), defers_audit)?;
    if key_id.is_none() {
        rotation::rotate_key(transaction, topic, parent_key)?;
        key_id = apply_send_rule(transaction, topic, parent_key, None, defers_audit)?;
    }
    if let Some(current) = previous.take_if(|current| Some(current.key.view.id) == key_id) {
        return Ok(current);
    }
    let Some(KeyAccess::Readable(key)) =
        key_id.map(|id| stored::get_key_access(transaction, topic, id)).transpose()?
    else {
        return Err(Error::NotPermitted("no key satisfies the send rule after a rotation".into()));
    };
    if defers_audit {
        let (group, signer) =
            (transaction.groups.get_joined_group(topic)?, transaction.profile.get_signer()?);
        let local = signer.as_local().to_author();
        transaction.wrap_audits.defer_audit(&group, local, (key.view.id, &key.secret))?;
    }
    let buckets = transaction.buckets.list_buckets(topic, &MESSAGE_CLASSES, key.view.epoch)?;
    Ok(CurrentKey {
        message_count: transaction.buckets.count_messages(topic, key.view.epoch, key.view.id)?,
        next_counter: buckets.iter().map(|(_, bucket)| bucket.next_counter).max().unwrap_or(0),
        key,
    })
}

/// Returns the key to seal under, or `None` if the device must rotate first.
fn apply_send_rule(
    transaction: &mut Transaction,
    topic: Topic,
    parent_key: Option<EventId>,
    current: Option<&CurrentKey>,
    skips_audit: bool,
) -> Result<Option<EventId>, Error> {
    let signer = transaction.profile.get_signer()?;
    let group = transaction
        .groups
        .find_group(topic)?
        .ok_or_else(|| Error::from_unknown_id("group", topic))?;
    let local =
        signer.as_local().with_deferral(invitations::defers_invitations(transaction, topic)?);
    let mut failure = None;
    let selection = group.select_key(local, parent_key, |key_id| match current {
        Some(CurrentKey { key, message_count, .. }) if key.view.id == key_id => Some(KeyUsage {
            secret: key.secret.clone(),
            message_count: *message_count,
            skips_audit,
        }),
        _ => find_usage(transaction, &group, key_id, skips_audit)
            .map_err(|error| failure = Some(error))
            .ok()?,
    })?;
    match (failure, selection) {
        (Some(error), _) => Err(error),
        (None, KeySelection::Use(key)) => Ok(Some(key.id)),
        (None, KeySelection::Rotate) => Ok(None),
    }
}

fn find_usage(
    transaction: &mut Transaction,
    group: &Group,
    key_id: EventId,
    skips_audit: bool,
) -> Result<Option<KeyUsage>, Error> {
    let Some((secret, epoch)) =
        transaction.keyring.find_secret(key_id)?.zip(group.get_epoch(key_id))
    else {
        return Ok(None);
    };
    Ok(Some(KeyUsage {
        secret,
        message_count: transaction.buckets.count_messages(group.id(), epoch, key_id)?,
        skips_audit,
    }))
}

/// Returns the events of the file of `draft`, if it has one. Their nonces are derived from the
/// key, the operation and the whole file, so a restored device can seal the very chunks that a
/// message of the original names.
pub(super) fn seal_chunks(
    transaction: &mut Transaction,
    key: &ReadKey,
    operation_id: Option<OperationId>,
    draft: &Draft,
) -> Result<Vec<Envelope>, Error> {
    let Some(file) = &draft.file else { return Ok(Vec::new()) };
    let id = operation_id.map_or_else(|| transaction.environment.rng.random(), |id| id.0);
    let signer = transaction.profile.get_signer()?;
    let mut hasher = blake3::Hasher::new_derive_key(CHUNK_SEED_CONTEXT);
    hasher.update(signer.secrets.seed()).update(&key.view.id.0).update(&id).update(&file.bytes);
    let mut rng = StdRng::from_seed(hasher.finalize().into());
    let seal_chunk = |bytes: &[u8]| {
        let chunk = MessageDraft {
            class: Class::Bulk,
            parent: None,
            counter: 0,
            sequence: 0,
            previous: None,
            sent_at_seconds: 0,
            operation_id: None,
            content: &Content::Chunk(bytes.to_vec()),
        };
        Ok(seal_message(signer.as_local(), &key.view, &key.content_key, &chunk, &mut rng)?)
    };
    file.bytes.chunks(CHUNK_SIZE).map(seal_chunk).collect()
}

/// The signature is this device's own, so the message skips only the verifier.
pub(super) fn submit_message(
    transaction: &mut Transaction,
    key: &ReadKey,
    position: i64,
    envelope: &Envelope,
) -> Result<(), Error> {
    let message = open_message(envelope, &key.content_key).map_err(Error::from_corruption)?;
    transaction.uploads.queue_own_upload(envelope, Some(position))?;
    match offer_event(&mut transaction.gate, &mut transaction.buckets, envelope, Source::Local)? {
        Some(candidate) => {
            message_events::apply_message(transaction, candidate, envelope, key, &message)
        }
        None => deletions::restore_chunk(transaction, envelope),
    }
}
