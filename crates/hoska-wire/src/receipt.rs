//! The signed receipts by which a device knows that its events are saved.

use serde::{Deserialize, Serialize};

use crate::directory::RelayId;
use crate::envelope::Envelope;
use crate::id::EventId;
use crate::signature::{InvalidSignature, Signature, SigningKey};

const RECEIPT_CONTEXT: &str = "hoska v1 storage receipt";

/// A relay's signed statement that it stores a list of events durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The relay.
    pub relay: RelayId,
    /// Covers the event IDs in the order of the publish.
    pub signature: Signature,
}

impl Receipt {
    /// Lists the events of a publish that its receipts cover: all but key events that lack wraps.
    pub fn list_covered_ids(envelopes: &[Envelope]) -> Vec<EventId> {
        envelopes.iter().filter(|envelope| envelope.is_complete()).map(Envelope::id).collect()
    }

    /// Signs a receipt. Call it only after the events have been synced to disk.
    pub fn sign(relay_key: &SigningKey, ids: &[EventId]) -> Self {
        let signature = relay_key.sign(RECEIPT_CONTEXT, &[&concatenate_ids(ids)]);
        Self { relay: relay_key.public_key(), signature }
    }

    /// Checks that `self.relay` signed exactly `ids`.
    pub fn verify(&self, ids: &[EventId]) -> Result<(), InvalidSignature> {
        self.relay.verify(RECEIPT_CONTEXT, &[&concatenate_ids(ids)], &self.signature)
    }
}

fn concatenate_ids(ids: &[EventId]) -> Vec<u8> {
    ids.iter().flat_map(|id| id.0).collect()
}
