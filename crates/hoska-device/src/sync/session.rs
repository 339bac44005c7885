//! The subscriptions of one connection.

use std::collections::BTreeMap;

use hoska_wire::Envelope;
use hoska_wire::fragment::MAX_INLINE_LENGTH;
use hoska_wire::frame::{FrontCoded, Handle, MAX_SHARED_LENGTH, SubscriptionMode};

pub(super) struct Session {
    pub mode: SubscriptionMode,
    /// The start of the last envelope of each handle. It outlasts a change of mode, so what a former
    /// edge has queued is still used.
    previous_deliveries: BTreeMap<Handle, Vec<u8>>,
}

impl Session {
    pub fn new(mode: SubscriptionMode) -> Self {
        Self { mode, previous_deliveries: BTreeMap::new() }
    }

    /// Returns `None` if the delivery is corrupt.
    pub fn expand_delivery(&mut self, handle: Handle, coded: &FrontCoded) -> Option<Envelope> {
        let previous = self.previous_deliveries.entry(handle).or_default();
        let bytes = coded.expand(previous).ok()?;
        let envelope = Envelope::parse(bytes.clone()).ok();
        if envelope.as_ref().is_none_or(|it| it.core_bytes().len() <= MAX_INLINE_LENGTH) {
            bytes[..bytes.len().min(MAX_SHARED_LENGTH)].clone_into(previous);
        }
        envelope
    }
}
