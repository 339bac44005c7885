//! The time that the relays' uplinks need for all backlogs together. It extends the bound of a
//! catch-up, and never the ten seconds.

use std::collections::BTreeMap;
use std::ops::Range;

use super::link_time::CATCH_UP_FACTOR;
use crate::clock::{Micros, SECOND, to_micros};
use crate::schedule::{Device, DeviceIndex, Membership, Schedule, Send};

/// Deliveries are summed over this interval, which bounds the memory for a large fleet.
const SLOT_DURATION: Micros = SECOND / 100;

/// All uplinks as one queue, which carries each message once to each recipient. Live traffic
/// passes through it too, so backlogs get only the spare rate.
pub struct RelayEgress {
    /// Disjoint, by ascending time.
    busy_periods: Vec<Range<Micros>>,
}

impl RelayEgress {
    pub fn new(schedule: &Schedule) -> Self {
        let (relays, mut busy_periods) = (&schedule.scenario.relays, Vec::<Range<Micros>>::new());
        if let Some(kbit_s) = relays.uplink_kbit_s {
            for (time, bytes) in sum_deliveries(schedule) {
                let duration = to_micros(bytes / (125.0 * kbit_s * relays.count as f64));
                let period = busy_periods.pop_if(|period| period.end > time).unwrap_or(time..time);
                busy_periods.push(period.start..period.end + duration);
            }
        }
        Self { busy_periods }
    }

    /// Returns the first time from `time` on at which no delivery is waiting.
    pub fn find_idle_time(&self, time: Micros) -> Micros {
        let period = self.busy_periods.iter().find(|period| period.contains(&time));
        period.map_or(time, |period| period.end)
    }
}

/// Returns the bytes that become deliverable in each slot of the run. Those of a recipient's backlog
/// count [`CATCH_UP_FACTOR`] times.
fn sum_deliveries(schedule: &Schedule) -> BTreeMap<Micros, f64> {
    let mut slots = BTreeMap::new();
    for (index, recipient) in (0 as DeviceIndex..).zip(&schedule.devices) {
        for membership in schedule.list_memberships(index) {
            let sends = schedule.get_group(membership.group).sends.iter();
            for send in sends.map(|send| schedule.get_send(*send)) {
                let upload_time = find_online_time(schedule.get_device(send.device), send.time);
                let time = find_online_time(recipient, upload_time);
                if time >= 0 && send.device != index && is_entitled(schedule, membership, send) {
                    let factor = if time > upload_time { CATCH_UP_FACTOR } else { 1.0 };
                    *slots.entry(time - time % SLOT_DURATION).or_default() +=
                        send.get_link_bytes() as f64 * factor;
                }
            }
        }
    }
    slots
}

fn find_online_time(device: &Device, time: Micros) -> Micros {
    let outage = device.outages.iter().find(|outage| outage.interval.contains(&time));
    outage.map_or(time, |outage| outage.interval.end)
}

fn is_entitled(schedule: &Schedule, membership: &Membership, send: &Send) -> bool {
    let is_before_send = |change| schedule.get_change(change).time <= send.time;
    membership.grant.is_none_or(is_before_send) && !membership.removal.is_some_and(is_before_send)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::to_seconds;
    use crate::testing::parse_scenario;

    const MESSAGE_BYTES: f64 = 780.0 + 220.0;
    const HISTORY_COUNT: f64 = 500.0;
    const MESSAGES_PER_SECOND: f64 = 10.0;
    const RETURN_TIME: Micros = 5 * SECOND;

    fn derive_schedule(uplink: &[&str]) -> Schedule {
        let assignments = [
            "duration_s=200",
            "relays.count=4",
            "population={users=20, device_count_weights=[1]}",
            "groups=[{count=1, members=[20, 20], traffic_share=1}]",
            "traffic={messages_per_second=10, text_bytes=[780, 780]}",
            "history={messages=500, absent_share=0.5, return_at_s=5, omit_drafts=true}",
        ];
        Schedule::derive(parse_scenario(&[&assignments, uplink].concat()).unwrap())
    }

    #[test]
    fn backlogs_take_their_sum_over_the_rate_that_live_traffic_leaves() {
        let schedule = derive_schedule(&["relays.uplink_kbit_s=800"]);
        let absent_count = (0..20).filter(|device| schedule.is_absent(*device)).count() as f64;
        let missed_count = HISTORY_COUNT + MESSAGES_PER_SECOND * to_seconds(RETURN_TIME);
        let spare_rate = 4.0 * 100_000.0 - 19.0 * MESSAGES_PER_SECOND * MESSAGE_BYTES;
        let expected = 1.25 * absent_count * missed_count * MESSAGE_BYTES / spare_rate;
        let egress = RelayEgress::new(&schedule);
        let actual = to_seconds(egress.find_idle_time(RETURN_TIME) - RETURN_TIME);
        assert!((actual / expected - 1.0).abs() < 0.1, "{actual} s, expected {expected} s");
        assert!(egress.find_idle_time(150 * SECOND) < 151 * SECOND);
    }

    #[test]
    fn uplinks_without_a_stated_rate_extend_nothing() {
        let egress = RelayEgress::new(&derive_schedule(&[]));
        assert_eq!(egress.find_idle_time(RETURN_TIME), RETURN_TIME);
    }
}
