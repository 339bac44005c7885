//! Passes received envelopes through the gate to their processors, and requests what is missing.

pub(crate) mod former_groups;
mod inbox_events;
pub(crate) mod key_answers;
pub(crate) mod reevaluation;
pub(crate) mod repair;
pub(crate) mod topics;

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_gate::{Candidate, Event};
use hoska_wire::{Class, Envelope, Seal, Topic};

use crate::authoring::restored_drafts;
use crate::events::admission::Source;
use crate::events::records::parse_intact;
use crate::groups::verifier::Unverified;
use crate::processors::{arrivals, control_events, message_events};
use crate::transaction::Transaction;

/// The released events of one transaction: enough to amortize its fsync and to keep the
/// verification threads busy, and few enough that a live event waits only tens of milliseconds.
const MAX_RELEASED_BYTES: usize = 4 << 20;

/// Passes envelopes through the gate and starts the cascade. Returns how many of each topic
/// were not duplicates.
pub fn admit_all<'a>(
    transaction: &mut Transaction,
    envelopes: impl IntoIterator<Item = &'a Envelope>,
    source: Source,
) -> Result<BTreeMap<Topic, u64>, Error> {
    let mut envelopes = Vec::from_iter(envelopes);
    // In this order, most events find their dependencies applied and are never held.
    envelopes.sort_by_cached_key(|envelope| {
        let header = envelope.header();
        (header.class != Class::Control, header.epoch, header.key_id().is_some())
    });
    let mut accepted_counts = BTreeMap::new();
    for envelope in envelopes {
        let topic = envelope.topic();
        if admit(transaction, envelope, source)? {
            *accepted_counts.entry(topic).or_default() += 1;
        }
    }
    run_cascade(transaction)?;
    Ok(accepted_counts)
}

/// Returns false for a duplicate. A message remains unresolved until [`run_cascade`].
fn admit(
    transaction: &mut Transaction,
    envelope: &Envelope,
    source: Source,
) -> Result<bool, Error> {
    let Some(candidate) = arrivals::offer_envelope(transaction, envelope, source)? else {
        return Ok(false);
    };
    process(transaction, candidate, envelope.clone()).map(|()| true)
}

/// Resolves the messages that await verification, and a bounded number of released events.
pub fn run_cascade(transaction: &mut Transaction) -> Result<(), Error> {
    let (mut count_budget, mut byte_budget) =
        (transaction.environment.limits.max_released_count, MAX_RELEASED_BYTES);
    loop {
        while transaction.gate.get_counts().pending > 0 && count_budget > 0 && byte_budget > 0 {
            let candidates = transaction.gate.take_released(count_budget, byte_budget)?;
            count_budget -= candidates.len().max(1);
            for candidate in candidates {
                let &Event { id, topic, ref payload, is_pinned } = candidate.event();
                // Relays refused it while it lacked a dependency, and it may be the only copy.
                transaction.changes.imported_topics.extend(is_pinned.then_some(topic));
                byte_budget = byte_budget.saturating_sub(payload.len());
                let Some(candidate) = message_events::try_queue_released(transaction, candidate)?
                else {
                    continue;
                };
                match parse_intact(id, candidate.event().payload.clone()) {
                    Some(envelope) => process(transaction, candidate, envelope)?,
                    None => transaction.gate.refetch(candidate)?,
                }
            }
        }
        if transaction.verifier.is_empty() {
            return Ok(());
        }
        apply_verified_messages(transaction)?;
    }
}

fn process(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: Envelope,
) -> Result<(), Error> {
    match (&envelope.header().seal, envelope.header().class) {
        (Seal::Inbox { .. }, _) => inbox_events::process_notice(transaction, candidate, &envelope),
        (Seal::Root { .. } | Seal::Key(_), _) => {
            control_events::process_key(transaction, candidate, &envelope)
        }
        (&Seal::Member { key_id }, Class::Control) | (&Seal::Membership { key_id }, _) => {
            control_events::process_membership(transaction, candidate, &envelope, key_id)
        }
        (&Seal::Member { key_id }, _) => {
            message_events::process_message(transaction, candidate, envelope, key_id)
        }
    }
}

fn apply_verified_messages(transaction: &mut Transaction) -> Result<(), Error> {
    let own_device = transaction.profile.get_device_id();
    let mut own_chunk_topics = BTreeSet::new();
    while let Some((messages, verdicts)) = transaction.verifier.take_verdicts() {
        for (Unverified { candidate, envelope, key, .. }, verdict) in
            messages.into_iter().zip(&verdicts)
        {
            match verdict {
                None => transaction.gate.refetch(candidate)?,
                Some(Ok(message)) => {
                    message_events::apply_message(
                        transaction,
                        candidate,
                        &envelope,
                        &key,
                        message,
                    )?;
                    let author = key.view.get_author(message.author_index);
                    if author.is_some_and(|it| it.author.device == own_device) {
                        match envelope.header().class {
                            Class::Bulk => _ = own_chunk_topics.insert(envelope.topic()),
                            _ => restored_drafts::receive_own_message(
                                transaction,
                                envelope.topic(),
                                message,
                            )?,
                        }
                    }
                }
                Some(Err(rejection)) => {
                    transaction.gate.reject(candidate, &rejection.to_string())?
                }
            }
        }
        transaction.verifier.free_verdicts(verdicts);
    }
    own_chunk_topics
        .into_iter()
        .try_for_each(|topic| restored_drafts::adopt_downloaded_files(transaction, topic))
}
