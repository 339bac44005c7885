//! The signed receipts by which a device knows that its events are saved.

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::directory::RelayId;
use crate::envelope::Envelope;
use crate::id::EventId;
use crate::signature::{InvalidSignature, Signature, SigningKey};

const RECEIPT_CONTEXT: &str = "hoska v2 storage receipt";

crate::define_id!(
    /// Identifies a relay's store. A relay whose disk is replaced gets a new one.
    StoreId,
    8
);

/// A relay's signed statement that it stores a list of events durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The relay.
    pub relay: RelayId,
    /// The store that has the events.
    pub store_id: StoreId,
    /// The relay's directory version, if it counts toward the quorums of the events' partition under
    /// that version. A receipt without one makes events saved, but not binding.
    pub directory_version: Option<u64>,
    /// Covers the two previous fields, and the event IDs in the order of the publish.
    pub signature: Signature,
}

impl Receipt {
    /// Lists the events of a publish that its receipts cover: all but key events that lack wraps.
    pub fn list_covered_ids(envelopes: &[Envelope]) -> Vec<EventId> {
        envelopes.iter().filter(|envelope| envelope.is_complete()).map(Envelope::id).collect()
    }

    /// Signs a receipt. Call it only after the events have been synced to disk.
    pub fn sign(
        relay_key: &SigningKey,
        store_id: StoreId,
        directory_version: Option<u64>,
        ids: &[EventId],
    ) -> Self {
        let statement = encode_statement(store_id, directory_version, ids);
        let signature = relay_key.sign(RECEIPT_CONTEXT, &[&statement]);
        Self { relay: relay_key.public_key(), store_id, directory_version, signature }
    }

    /// Checks that `self.relay` signed exactly `ids`, and the other fields.
    pub fn verify(&self, ids: &[EventId]) -> Result<(), InvalidSignature> {
        let statement = encode_statement(self.store_id, self.directory_version, ids);
        self.relay.verify(RECEIPT_CONTEXT, &[&statement], &self.signature)
    }
}

fn encode_statement(store_id: StoreId, directory_version: Option<u64>, ids: &[EventId]) -> Vec<u8> {
    let mut statement = codec::encode(&(store_id, directory_version));
    statement.extend(ids.iter().flat_map(|id| id.0));
    statement
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_covers_the_store_the_directory_version_and_the_events() {
        let (key, ids) = (SigningKey::from_seed(&[1; 32]), [EventId([2; 32])]);
        let receipt = Receipt::sign(&key, StoreId([3; 8]), None, &ids);
        assert_eq!(receipt.verify(&ids), Ok(()));
        assert!(receipt.verify(&[EventId([4; 32])]).is_err());
        assert!(Receipt { store_id: StoreId([4; 8]), ..receipt }.verify(&ids).is_err());
        assert!(Receipt { directory_version: Some(0), ..receipt }.verify(&ids).is_err());
    }
}
