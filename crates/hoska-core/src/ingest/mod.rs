//! From an envelope to its outcome. Own events take the same path as received ones.

mod control_events;
mod former_groups;
mod notices;
mod reevaluation;
pub(crate) mod repair;
mod standing;
mod topics;

use std::collections::BTreeMap;

use hoska_gate::{Candidate, Event};
use hoska_group::unwrap_secret;
use hoska_wire::{Class, Envelope, Seal, Topic};

use crate::events::admission::{Source, offer_event};
use crate::events::damage::repair_duplicate;
use crate::events::discarded_events;
use crate::events::records::parse_intact;
use crate::transaction::Transaction;
use hoska_base::Error;

/// The released events of one transaction: enough to amortize its fsync and to keep the
/// verification threads busy, and few enough that a live event waits only tens of milliseconds.
const MAX_RELEASED_BYTES: usize = 4 << 20;

impl Transaction<'_> {
    /// Passes envelopes through the gate and starts the cascade. Returns how many of each topic
    /// were not duplicates.
    pub fn admit_all(
        &mut self,
        mut envelopes: Vec<Envelope>,
        source: Source,
    ) -> Result<BTreeMap<Topic, u64>, Error> {
        // In this order, most events find their dependencies applied and are never held.
        envelopes.sort_by_cached_key(|envelope| {
            let header = envelope.header();
            (header.class != Class::Control, header.epoch, header.key_id().is_some())
        });
        let mut accepted_counts = BTreeMap::new();
        for envelope in envelopes {
            let topic = envelope.topic();
            if self.admit(envelope, source)? {
                *accepted_counts.entry(topic).or_default() += 1;
            }
        }
        self.run_cascade()?;
        Ok(accepted_counts)
    }

    /// Returns false for a duplicate. A message remains unresolved until [`Self::run_cascade`].
    pub fn admit(&mut self, envelope: Envelope, source: Source) -> Result<bool, Error> {
        let candidate = offer_event(&mut self.gate, &mut self.buckets, &envelope, source)?;
        if candidate.is_none() && repair_duplicate(&mut self.gate, &self.records, &envelope)? {
            self.uploads.resume_uploads(envelope.id())?;
        }
        if envelope.key_seal().is_some() {
            self.process_wraps(&envelope, candidate.is_none())?;
        }
        match candidate {
            Some(candidate) => {
                if !candidate.is_new() && envelope.header().class == Class::Control {
                    let (topic, id) = (envelope.topic(), envelope.id());
                    discarded_events::record_arrival(&mut self.gate, topic, id)?;
                }
                self.process(candidate, envelope).map(|()| true)
            }
            None => self.restore_chunk(&envelope).map(|()| false),
        }
    }

    /// Resolves the messages that await verification, and a bounded number of released events.
    pub fn run_cascade(&mut self) -> Result<(), Error> {
        let (mut count_budget, mut byte_budget) =
            (self.memory.environment.limits.max_released_count, MAX_RELEASED_BYTES);
        loop {
            while self.gate.get_counts().pending > 0 && count_budget > 0 && byte_budget > 0 {
                let candidates = self.gate.take_released(count_budget, byte_budget)?;
                count_budget -= candidates.len().max(1);
                for candidate in candidates {
                    let Event { id, topic, payload, is_pinned } = candidate.event().clone();
                    // Relays refused it while it lacked a dependency, and it may be the only copy.
                    self.memory.changes.imported_topics.extend(is_pinned.then_some(topic));
                    byte_budget = byte_budget.saturating_sub(payload.len());
                    match parse_intact(id, payload) {
                        Some(envelope) => self.process(candidate, envelope)?,
                        None => self.gate.refetch(candidate)?,
                    }
                }
            }
            if self.verifier.is_empty() {
                return Ok(());
            }
            self.apply_verified_messages()?;
        }
    }

    fn process(&mut self, candidate: Candidate, envelope: Envelope) -> Result<(), Error> {
        match (&envelope.header().seal, envelope.header().class) {
            (Seal::Inbox { .. }, _) => self.process_notice(candidate, &envelope),
            (Seal::Root { .. } | Seal::Key(_), _) => self.process_key(candidate, &envelope),
            (&Seal::Member { key_id }, Class::Control) | (&Seal::Membership { key_id }, _) => {
                self.process_membership(candidate, &envelope, key_id)
            }
            (&Seal::Member { key_id }, _) => self.process_message(candidate, envelope, key_id),
        }
    }

    /// Copies of one key event can carry different wraps, so even a duplicate can add something.
    fn process_wraps(&mut self, envelope: &Envelope, is_duplicate: bool) -> Result<(), Error> {
        let id = envelope.id();
        if self.keyring.find_verified_secret(id)?.is_none()
            && let Some(secret) = unwrap_secret(envelope, &self.memory.secrets)
        {
            self.keyring.add_verified_secret(&mut self.gate, id, &secret)?;
        }
        if is_duplicate
            && let Some(stored) = self.records.find_envelope(id)?
            && let Some(merged) = stored.merge_trailer(envelope)
        {
            self.gate.replace_payload(id, merged.bytes())?;
            self.records.record_completion(&self.gate, id)?;
        }
        Ok(())
    }
}
