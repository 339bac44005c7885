//! Judges the control events that a device cannot open by their author proofs.
//! See `journal/author-proofs.md`.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{Envelope, Epoch, EventId};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::transaction::Transaction;
use super::{Authored, Group};
use crate::amendment::Amendment;
use crate::author_proof::AuthorProof;
use crate::error::{AuthorError, Rejection};
use crate::identity::{Author, LocalDevice, UserLog};
use crate::membership::Evaluation;

/// The most keys in one `DismissKeys` event.
const MAX_DISMISSED_KEYS: usize = 4096;

/// A key or membership event that a device has not applied, with its verified proof. It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnopenedEvent {
    /// The event.
    pub id: EventId,
    /// The event itself if it is a key, and otherwise its key.
    pub key_id: EventId,
    /// What its author states.
    pub proof: AuthorProof,
    epoch: Epoch,
    dependencies: Vec<EventId>,
}

/// What [`Group::judge_unopened_events`] concludes about one event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UnopenedVerdict {
    /// The signer of this event if it is authenticated, or else of an authenticated one in its past.
    pub guarantor: Option<Author>,
    /// Whether it is an exclusion that has a guarantor, or has one itself and is in the past of such
    /// an exclusion. A device seals nothing while there is such an event.
    pub is_blocking: bool,
}

impl Group {
    /// Describes `envelope`, unless it has no proof with a valid signature.
    pub fn describe_unopened_event(&self, envelope: &Envelope) -> Option<UnopenedEvent> {
        let (id, header) = (envelope.id(), envelope.header());
        Some(UnopenedEvent {
            id,
            key_id: header.key_id().unwrap_or(id),
            proof: self.open_proof(envelope)?,
            epoch: header.epoch,
            dependencies: header.iter_dependencies().filter(|&id| !self.contains(id)).collect(),
        })
    }

    /// Returns a verdict for each of `events`. It takes one pass in each causal direction.
    pub fn judge_unopened_events(&self, events: &[UnopenedEvent]) -> Vec<UnopenedVerdict> {
        let dismissed_keys = self.collect_dismissed_keys();
        let mut order = Vec::from_iter(0..events.len());
        order.sort_by_key(|&index| (events[index].epoch, events[index].id != events[index].key_id));
        let mut guarantors = BTreeMap::new();
        for event in order.iter().map(|&index| &events[index]) {
            let is_authenticated =
                !dismissed_keys.contains(&event.key_id) && self.is_authenticated(event);
            let inherited = || event.dependencies.iter().find_map(|id| guarantors.get(id).copied());
            let guarantor = is_authenticated.then_some(event.proof.signer).or_else(inherited);
            guarantors.extend(guarantor.map(|guarantor| (event.id, guarantor)));
        }
        let mut verdicts = vec![UnopenedVerdict::default(); events.len()];
        let mut blocking_past = BTreeSet::<EventId>::new();
        for index in order.into_iter().rev() {
            let (event, guarantor) = (&events[index], guarantors.get(&events[index].id).copied());
            let is_blocking = guarantor.is_some()
                && (event.proof.is_exclusion || blocking_past.contains(&event.id));
            if is_blocking {
                blocking_past.extend(&event.dependencies);
            }
            verdicts[index] = UnopenedVerdict { guarantor, is_blocking };
        }
        verdicts
    }

    /// Returns the keys that the `DismissKeys` items which are not void name.
    pub fn collect_dismissed_keys(&self) -> BTreeSet<EventId> {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[]).collect_dismissed_keys()
    }

    /// Lets every member seal although it cannot open `keys`, which may hide a removal.
    pub fn dismiss_keys(
        &self,
        local: LocalDevice,
        keys: &[EventId],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        // Recipients would ignore this fault instead of rejecting the event.
        if !self.is_admin(local.log.user_id()) {
            return Err(Rejection::NotAdmin.into());
        }
        let mut transaction = Transaction::new(self.clone(), local, rng);
        for keys in keys.chunks(MAX_DISMISSED_KEYS) {
            transaction.append_amendments(&[Amendment::DismissKeys { keys: keys.to_vec() }])?;
        }
        Ok(transaction.authored)
    }

    /// An excluded signer counts until a final cutoff, whose author would have been blocked by any
    /// exclusion that the signer had saved before.
    fn is_authenticated(&self, UnopenedEvent { key_id, proof, .. }: &UnopenedEvent) -> bool {
        if self.is_live(proof.signer) {
            return true;
        }
        let is_signers = |log: &&UserLog| log.user_id() == proof.signer.user;
        let logs = Vec::from_iter(proof.logs.iter().filter(is_signers).cloned());
        // A user's cutoffs apply to any device ID, so any former member could sign in its name.
        let known_logs = self.change_log.iter_known_logs(proof.signer.user).map(|(_, log)| log);
        if known_logs.chain(&logs).all(|log| log.find_device(proof.signer.device).is_none()) {
            return false;
        }
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &logs);
        evaluation.find_member_keys(proof.signer).is_some()
            || (evaluation.list_cutoffs(proof.signer, self.get_undecided_exclusions()).iter())
                .all(|it| it.is_provisional || it.is_void || it.exempt_keys.contains(key_id))
    }
}
