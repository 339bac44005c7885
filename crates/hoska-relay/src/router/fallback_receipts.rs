//! Withholds the receipts of a publish with a fallback replica until the primary replicas know that
//! they lack its events.
//!
//! Any two primary replicas include one of two that have saved an event, but need not include a
//! fallback replica. So a primary replica must not answer as complete from the moment at which a
//! fallback replica's receipt can make an event saved until it has copied that. Either signer may
//! be cut off from the primary replica, so the [`CopyReport`](crate::protocol::CopyReport) of each
//! says so.

use hoska_wire::frame::Receipt;

use super::Router;
use super::completeness::GAP_TIMEOUT;
use crate::endpoint::Time;
use crate::message::{Peer, PeerRequest};
use crate::protocol::PeerFrame;

pub(super) struct WithheldReceipt {
    request: PeerRequest,
    receipt: Receipt,
    /// Each primary replica with the number of reports that it must have acknowledged.
    primaries: Vec<(Peer, u64)>,
    /// A primary replica that takes longer has a gap, or is faulty. It must not keep events from
    /// being saved.
    deadline: Time,
}

impl Router {
    pub(super) fn withhold_receipt(
        &mut self,
        request: PeerRequest,
        receipt: Receipt,
        primaries: Vec<Peer>,
        now: Time,
    ) {
        let add_count =
            |primary: Peer| Some((primary, self.links.get(primary.link?)?.sent_report_count));
        let primaries = primaries.into_iter().filter_map(add_count).collect();
        let withheld = WithheldReceipt { request, receipt, primaries, deadline: now + GAP_TIMEOUT };
        self.release_receipt(withheld, now);
    }

    pub(super) fn record_report_acknowledgment(&mut self, peer: Peer, now: Time) {
        if let Some(link) = peer.link.and_then(|connection| self.links.get_mut(connection)) {
            link.acknowledged_report_count += 1;
        }
        self.release_receipts(now);
    }

    pub(super) fn release_receipts(&mut self, now: Time) {
        for withheld in std::mem::take(&mut self.withheld_receipts) {
            self.release_receipt(withheld, now);
        }
    }

    /// Sends the receipt, or keeps it for later.
    fn release_receipt(&mut self, withheld: WithheldReceipt, now: Time) {
        let is_awaited = |&(primary, report_count): &(Peer, u64)| {
            let link = primary.link.and_then(|connection| self.links.get(connection));
            link.is_some_and(|link| link.acknowledged_report_count < report_count)
                && self.is_reachable_without_gap(&primary.id, now)
        };
        if now < withheld.deadline && withheld.primaries.iter().any(is_awaited) {
            return self.withheld_receipts.push(withheld);
        }
        let WithheldReceipt { request: PeerRequest { peer, request_id, .. }, receipt, .. } =
            withheld;
        self.send_frame(peer, PeerFrame::Published { request_id, result: Ok(receipt) });
    }
}
