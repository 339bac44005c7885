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
    /// Records that exactly `relays` are unreachable, and returns those to report.
    pub fn select_reported(&mut self, mut relays: Vec<RelayId>, now: Time) -> Vec<RelayId> {
        self.0.retain(|id, history| {
            history.report_time.take_if(|_| !relays.contains(id));
            now < history.last_unreachable + OUTAGE_MEMORY
        });
        relays.retain(|id| {
            let history = self.0.entry(*id).or_default();
            history.last_unreachable = now;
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

    #[test]
    fn third_outage_in_a_row_is_reported_only_if_it_lasts() {
        let (mut outages, id) = (Outages::default(), SigningKey::from_seed(&[1; 32]).public_key());
        let is_reported = |second: &u64| {
            let relays = matches!(second, 0 | 2 | 4 | 6..=9 | 50).then_some(id);
            !outages
                .select_reported(Vec::from_iter(relays), Duration::from_secs(*second))
                .is_empty()
        };
        assert_eq!(Vec::from_iter((0..60).filter(is_reported)), [0, 2, 8, 9, 50]);
    }
}
