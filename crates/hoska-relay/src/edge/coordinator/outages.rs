//! Decides which unreachable relays are reported to devices.
//!
//! A report makes every device open further connections. Links flap when the network is congested,
//! which those connections would prolong, so a relay that keeps returning is reported late.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::RelayId;

use crate::endpoint::Time;

/// This many outages in a row are reported at once.
const TOLERATED_OUTAGE_COUNT: u32 = 2;
const FLAPPING_DELAY: Duration = Duration::from_secs(2);
/// An outage that lasts this long is a failure, not flapping, and restarts the count.
const MAX_FLAPPING_OUTAGE: Duration = Duration::from_secs(10);
/// The outages of a relay are forgotten once it has been reachable for this long.
const OUTAGE_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Outages(BTreeMap<RelayId, History>);

#[derive(Default)]
struct History {
    outage_count: u32,
    /// When the current outage is reported.
    report_time: Option<Time>,
    last_unreachable: Time,
}

impl Outages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records that exactly `relays` are unreachable, and returns those to report.
    pub fn select_reported(&mut self, mut relays: Vec<RelayId>, now: Time) -> Vec<RelayId> {
        self.0.retain(|id, history| {
            history.report_time.take_if(|_| !relays.contains(id));
            now < history.last_unreachable + OUTAGE_MEMORY
        });
        relays.retain(|id| {
            let history = self.0.entry(*id).or_default();
            history.last_unreachable = now;
            if history.report_time.is_some_and(|time| now >= time + MAX_FLAPPING_OUTAGE) {
                history.outage_count = 0;
            }
            now >= *history.report_time.get_or_insert_with(|| {
                history.outage_count = history.outage_count.saturating_add(1);
                now + FLAPPING_DELAY * u32::from(history.outage_count > TOLERATED_OUTAGE_COUNT)
            })
        });
        relays
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::signature::SigningKey;

    use super::*;

    fn list_reported_seconds(is_unreachable: fn(u64) -> bool) -> Vec<u64> {
        let (mut outages, id) = (Outages::default(), SigningKey::from_seed(&[1; 32]).public_key());
        let is_reported = |second: &u64| {
            let relays = Vec::from_iter(is_unreachable(*second).then_some(id));
            !outages.select_reported(relays, Duration::from_secs(*second)).is_empty()
        };
        (0..60).filter(is_reported).collect()
    }

    #[test]
    fn third_outage_in_a_row_is_reported_only_if_it_lasts() {
        let seconds = list_reported_seconds(|second| matches!(second, 0 | 2 | 4 | 6..=9 | 50));
        assert_eq!(seconds, [0, 2, 8, 9, 50]);
    }

    #[test]
    fn outage_after_a_long_one_is_reported_at_once() {
        assert!(list_reported_seconds(|second| matches!(second, 0 | 2..=12 | 20)).contains(&20));
    }
}
