//! Distinguishes a slow uplink from a slow or dishonest relay.
//!
//! A long publish gets a long timeout and fills the window, because the uplink may be slow. An empty
//! query follows it, whose answer shows that the uplink has finished.

use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, Holder, RequestId};
use hoska_wire::query::Query;
use hoska_wire::{Topic, WrapHint};

use super::batch::{Batch, BatchState, Transfer};
use super::{PUBLISH_TIMEOUT, Publisher};
use crate::sync::link::Link;
use crate::sync::links::Links;
use crate::sync::{ConnectionId, Time};

/// An edge that has stored a batch, and for this long has neither answered the probe nor obtained a
/// second receipt, is slow towards both the device and the other relays.
const MAX_FORWARDING_DELAY: Duration = Duration::from_millis(500);
/// The time for one byte on a 2G downlink, where both may wait for the batch's own delivery.
const DELIVERY_BYTE_TIME: Duration = Duration::from_micros(32);

pub(super) fn send_probe(link: &mut Link, topic: Topic) -> RequestId {
    let (holder, wrap_hint, query) =
        (Holder::Exactly(link.relay), WrapHint([0; 4]), Query::Compare(Vec::new()));
    link.send_request(|request_id| DeviceFrame::Query {
        request_id,
        topic,
        wrap_hint,
        holder,
        query,
    })
}

impl Publisher {
    pub fn handle_probe_answer(
        &mut self,
        request: (ConnectionId, RequestId),
        links: &mut Links,
        now: Time,
    ) {
        let is_probed = |batch: &Batch| match batch.state {
            BatchState::InFlight { connection, transfer: Transfer::Probed(id), .. } => {
                (connection, id) == request
            }
            _ => false,
        };
        if let Some(key) = self.table.list_keys(is_probed).pop()
            && let Some(batch) = self.table.get(key)
            && let BatchState::InFlight { connection, departure, timeout, .. } = batch.state
        {
            let max_delay = MAX_FORWARDING_DELAY + DELIVERY_BYTE_TIME * batch.length as u32;
            let is_overdue = |time| departure.time < time && time + max_delay < now;
            if Some(connection) == links.edge() && batch.first_receipt_time.is_some_and(is_overdue)
            {
                links.suspect_edge("edge forwards publishes slowly", now);
            }
            let timeout = timeout.min(now + PUBLISH_TIMEOUT + links.get_request_tolerance(now));
            let transfer = Transfer::Confirmed;
            self.table
                .set_state(key, BatchState::InFlight { connection, departure, timeout, transfer });
        }
    }
}
