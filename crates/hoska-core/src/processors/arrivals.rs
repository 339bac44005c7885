//! What happens to every envelope before its processor runs.

use hoska_base::Error;
use hoska_gate::{Candidate, Condition};
use hoska_group::unwrap_secret;
use hoska_wire::{Class, Envelope, EventId};

use crate::events::admission::{Source, offer_event};
use crate::events::damage::repair_duplicate;
use crate::events::{ConditionKind, discarded_events};
use crate::history::{deletions, erasure};
use crate::transaction::Transaction;

/// Copies of one key event can carry different wraps, so even a duplicate can add something.
fn process_wraps(
    transaction: &mut Transaction,
    envelope: &Envelope,
    is_duplicate: bool,
) -> Result<(), Error> {
    let id = envelope.id();
    if transaction.keyring.find_verified_secret(id)?.is_none()
        && let Some(secret) = unwrap_secret(envelope, transaction.profile.get_secrets())
    {
        transaction.keyring.add_verified_secret(&mut transaction.gate, id, &secret)?;
    }
    if is_duplicate
        && let Some(stored) = transaction.records.find_envelope(id)?
        && let Some(merged) = stored.merge_trailer(envelope)
    {
        transaction.gate.replace_payload(id, merged.bytes())?;
        transaction.records.record_completion(&transaction.gate, id)?;
    }
    Ok(())
}

/// Offers `envelope` to the gate. It returns `None` for a duplicate, after taking what that adds.
pub fn offer_envelope(
    transaction: &mut Transaction,
    envelope: &Envelope,
    source: Source,
) -> Result<Option<Candidate>, Error> {
    let candidate = offer_event(&mut transaction.gate, &mut transaction.buckets, envelope, source)?;
    if candidate.is_none()
        && repair_duplicate(&mut transaction.gate, &transaction.records, envelope)?
    {
        transaction.uploads.resume_uploads(envelope.id())?;
    }
    if envelope.key_seal().is_some() {
        process_wraps(transaction, envelope, candidate.is_none())?;
    }
    match candidate {
        Some(candidate) => {
            if !candidate.is_new() && envelope.header().class == Class::Control {
                let (topic, id) = (envelope.topic(), envelope.id());
                discarded_events::record_arrival(&mut transaction.gate, topic, id)?;
            }
            Ok(Some(candidate))
        }
        None => {
            deletions::restore_chunk(transaction, envelope)?;
            erasure::restore_message(transaction, envelope).map(|()| None)
        }
    }
}

/// Holds an event that only a later release understands.
pub fn hold_for_upgrade(transaction: &mut Transaction, candidate: Candidate) -> Result<(), Error> {
    let condition = Condition {
        id: EventId(candidate.event().topic.0),
        condition_kind: ConditionKind::UPGRADE,
    };
    Ok(transaction.gate.hold(candidate, condition)?)
}
