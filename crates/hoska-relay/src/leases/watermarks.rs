//! Exchanges the watermarks, and finds the replicas whose fingerprints are current.
//!
//! The time of arrival proves nothing, because a buffered watermark would look new. So each states
//! its time on the receiver's clock, from the last reading that its sender has received.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::lease::{MAX_WATERMARK_AGE, discount_drift};

use super::agreements::Voters;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::partition_set::PartitionSet;
use crate::peers::Peers;
use crate::protocol::{LeaseFrame, LeaseWatermark, PeerFrame};

/// The watermarks of all links leave at multiples of this on their receiver's clock, so a lease that
/// follows them is recent. On an idle link they are the heartbeats.
const WATERMARK_INTERVAL_MS: u64 = 400;

#[derive(Default)]
pub(super) struct Watermarks {
    links: BTreeMap<Peer, LinkState>,
}

#[derive(Default)]
struct LinkState {
    /// The latest watermark, with the time of its arrival.
    received: Option<(LeaseWatermark, Time)>,
    next_send_time: Time,
}

impl LinkState {
    /// Returns a lower bound of the current reading of the peer's clock.
    fn estimate_clock(&self, now: Time) -> Option<u64> {
        let (watermark, arrival_time) = self.received.as_ref()?;
        let elapsed = discount_drift(now.saturating_sub(*arrival_time));
        watermark.sender_time_ms.checked_add(elapsed.as_millis() as u64)
    }
}

impl Watermarks {
    pub fn record(&mut self, peer: Peer, watermark: LeaseWatermark, now: Time) {
        self.links.entry(peer).or_default().received = Some((watermark, now));
    }

    pub fn remove_peer(&mut self, peer: Peer) {
        self.links.remove(&peer);
    }

    /// Sends the due watermarks. Returns the replicas that count, and a time as of which this relay
    /// has the fingerprints of all of them.
    pub fn advance(
        &mut self,
        peers: &mut Peers,
        counting: PartitionSet,
        now: Time,
    ) -> (Voters, Time) {
        let (topology, own_id) = (peers.topology().clone(), peers.get_local_peer().id);
        let directory_version = topology.directory().version;
        let ineligible = topology.get_roles(&own_id).replica - counting;
        for peer in Vec::from_iter(peers.iter_linked()) {
            let link = self.links.entry(peer).or_default();
            if now < link.next_send_time {
                continue;
            }
            let receiver_time_ms = link.estimate_clock(now);
            let phase_ms = receiver_time_ms.unwrap_or(0) % WATERMARK_INTERVAL_MS;
            link.next_send_time = now + Duration::from_millis(WATERMARK_INTERVAL_MS - phase_ms);
            let watermark = LeaseWatermark {
                sender_time_ms: now.as_millis() as u64,
                receiver_time_ms,
                directory_version,
                ineligible: (!ineligible.is_empty()).then(|| ineligible.into()),
            };
            peers.send_frame(peer, PeerFrame::Lease(LeaseFrame::Watermark(watermark)));
        }
        // The frames that this relay sends to itself are handled within each step.
        let (mut voters, mut min_time) = (vec![(own_id, counting)], now);
        for (peer, link) in &self.links {
            let Some((watermark, arrival_time)) = &link.received else { continue };
            let time = watermark.receiver_time_ms.map(Duration::from_millis);
            let time = time.map(|time| time.min(*arrival_time));
            if let Some(time) = time.filter(|time| *time + MAX_WATERMARK_AGE >= now)
                && watermark.directory_version == directory_version
            {
                let ineligible = watermark.ineligible.as_deref().copied().unwrap_or_default();
                voters.push((peer.id, PartitionSet::ALL - ineligible));
                min_time = min_time.min(time);
            }
        }
        (voters, min_time)
    }
}
