//! Withholds the receipts of a publish with a fallback replica until the primary replicas know that
//! they lack its events.
//!
//! Any two primary replicas include one of two that have saved an event, but need not include a
//! fallback replica. So a primary replica must not answer as complete from the moment at which a
//! fallback replica's receipt can make an event saved until it has copied that. Either signer may
//! be cut off from the primary replica, so the [`CopyReport`] of each
//! says so.

use std::collections::BTreeMap;

use hoska_wire::frame::Receipt;

use crate::endpoint::Time;
use crate::message::{Peer, PeerRequest};
use crate::peers::{GAP_TIMEOUT, Peers};
use crate::protocol::{CopyReport, PeerFrame};

#[derive(Default)]
pub(crate) struct FallbackReceipts {
    withheld: Vec<WithheldReceipt>,
    report_counts: BTreeMap<Peer, ReportCounts>,
}

/// The reports with [`CopyReport::pending_fallback`] on one link.
#[derive(Default)]
struct ReportCounts {
    sent: u64,
    acknowledged: u64,
}

struct WithheldReceipt {
    request: PeerRequest,
    receipt: Receipt,
    /// Each primary replica with the number of reports that it must have acknowledged.
    primaries: Vec<(Peer, u64)>,
    /// A primary replica that takes longer has a gap, or is faulty. It must not keep events from
    /// being saved.
    deadline: Time,
}

impl FallbackReceipts {
    pub fn add_peer(&mut self, peer: Peer) {
        self.report_counts.insert(peer, ReportCounts::default());
    }

    pub fn remove_peer(&mut self, peer: Peer) {
        self.report_counts.remove(&peer);
    }

    pub fn is_empty(&self) -> bool {
        self.withheld.is_empty()
    }

    pub fn send_copy_report(&mut self, peers: &mut Peers, peer: Peer, report: Box<CopyReport>) {
        if let Some(counts) = self.report_counts.get_mut(&peer) {
            counts.sent += u64::from(!report.pending_fallback.is_empty());
        }
        peers.send_frame(peer, PeerFrame::CopyReport(report));
    }

    /// Sends `receipt` once `primaries` have acknowledged the reports that precede it.
    pub fn withhold(
        &mut self,
        peers: &mut Peers,
        request: PeerRequest,
        receipt: Receipt,
        primaries: Vec<Peer>,
        now: Time,
    ) {
        let add_count = |primary| Some((primary, self.report_counts.get(&primary)?.sent));
        let primaries = primaries.into_iter().filter_map(add_count).collect();
        let withheld = WithheldReceipt { request, receipt, primaries, deadline: now + GAP_TIMEOUT };
        self.release_receipt(peers, withheld, now);
    }

    pub fn record_acknowledgment(&mut self, peers: &mut Peers, peer: Peer, now: Time) {
        if let Some(counts) = self.report_counts.get_mut(&peer) {
            counts.acknowledged += 1;
        }
        self.release_receipts(peers, now);
    }

    pub fn release_receipts(&mut self, peers: &mut Peers, now: Time) {
        for withheld in std::mem::take(&mut self.withheld) {
            self.release_receipt(peers, withheld, now);
        }
    }

    /// Sends the receipt, or keeps it for later.
    fn release_receipt(&mut self, peers: &mut Peers, withheld: WithheldReceipt, now: Time) {
        let is_awaited = |(primary, sent_count): &(Peer, u64)| {
            self.report_counts.get(primary).is_some_and(|counts| counts.acknowledged < *sent_count)
                && peers.is_reachable_without_gap(&primary.id, now)
        };
        if now < withheld.deadline && withheld.primaries.iter().any(is_awaited) {
            return self.withheld.push(withheld);
        }
        let WithheldReceipt { request: PeerRequest { peer, request_id, .. }, receipt, .. } =
            withheld;
        peers.send_frame(peer, PeerFrame::Published { request_id, result: Ok(receipt) });
    }
}
