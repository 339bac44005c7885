//! Runs both windows against a model of a bottleneck.

use std::collections::VecDeque;

use super::*;
use crate::endpoint::Time;

/// The bottleneck carries this many packets per millisecond.
const CAPACITY: usize = 10;
const PACKET_LENGTH: usize = 1000;
const DURATION_MS: u64 = 30_000;

/// The last third of a run.
#[derive(Debug, Default)]
struct Outcome {
    /// The percentages of the capacity that each kind of [`Traffic`] has used.
    shares: [usize; 2],
    /// From the creation of a live packet until its acknowledgment.
    max_live_latency: Duration,
}

/// Offers `live_rate` packets per millisecond and unlimited backlog. `get_extra_delay` returns the
/// milliseconds of queue that the relay has not caused.
fn run_model(live_rate: usize, get_extra_delay: impl Fn(Time) -> u64) -> Outcome {
    let (uplink, sender) = (Uplink::new(&Metrics::default()), std::thread::current().id());
    let (mut live_queue, mut in_flight) = (VecDeque::new(), VecDeque::<(Time, _, _)>::new());
    let (mut idle_at, mut outcome) = (Time::ZERO, Outcome::default());
    for now in (0..DURATION_MS).map(Time::from_millis) {
        if now == Time::from_millis(DURATION_MS / 3 * 2) {
            outcome = Outcome::default();
        }
        while let Some((_, traffic, sent_at)) = in_flight.pop_front_if(|(time, ..)| *time <= now) {
            let mut window = uplink.lock_window(traffic);
            let is_late = now - sent_at > window.get_delay_limit();
            window.record_sample(if is_late { Sample::Late } else { Sample::Timely }, sent_at);
            window.release(PACKET_LENGTH);
        }
        live_queue.extend(std::iter::repeat_n(now, live_rate));
        for traffic in Traffic::ALL {
            let mut is_enforced = uplink.lock_window(traffic).adapt_length(now);
            while let Some(&created_at) =
                if traffic == Traffic::Live { live_queue.front() } else { Some(&now) }
                && let wait = now - created_at
                && (!is_enforced || uplink.lock_window(traffic).request_room(sender, wait, now) > 0)
            {
                uplink.lock_window(traffic).reserve(PACKET_LENGTH);
                is_enforced = uplink.lock_window(traffic).record_volume(PACKET_LENGTH, now);
                idle_at = idle_at.max(now) + Duration::from_millis(1) / CAPACITY as u32;
                let acknowledged_at = idle_at + Duration::from_millis(get_extra_delay(now));
                in_flight.push_back((acknowledged_at, traffic, now));
                outcome.shares[traffic as usize] += 1;
                if live_queue.pop_front_if(|_| traffic == Traffic::Live).is_some() {
                    uplink.credit_backlog(PACKET_LENGTH, wait);
                    let latency = acknowledged_at - created_at;
                    outcome.max_live_latency = outcome.max_live_latency.max(latency);
                }
            }
        }
    }
    let packet_limit = CAPACITY * DURATION_MS as usize / 3;
    Outcome { shares: outcome.shares.map(|count| 100 * count / packet_limit), ..outcome }
}

#[test]
fn backlog_matches_live_traffic_despite_a_queue_that_it_has_not_caused() {
    let Outcome { shares, .. } = run_model(3, |_| 50);
    assert!(shares.iter().all(|share| (29..=32).contains(share)), "{shares:?}");
}

#[test]
fn backlog_takes_only_the_rest_while_that_exceeds_its_minimum() {
    for (live_rate, max_latency_ms) in [(2, 100), (7, 400)] {
        let outcome = run_model(live_rate, |_| 0);
        assert!(outcome.shares.iter().sum::<usize>() >= 95, "{outcome:?}");
        assert!(outcome.max_live_latency < Duration::from_millis(max_latency_ms), "{outcome:?}");
    }
}

#[test]
fn backlog_keeps_a_fifth_of_an_uplink_that_live_traffic_overloads() {
    let Outcome { shares: [live, backlog], .. } = run_model(2 * CAPACITY, |_| 0);
    assert!(live >= 75 && backlog >= 19, "live {live}%, backlog {backlog}%");
}

#[test]
fn live_traffic_recovers_after_a_delay_has_closed_its_window() {
    let outcome = run_model(2, |now| if (12..17).contains(&now.as_secs()) { 300 } else { 60 });
    assert!(outcome.max_live_latency < Duration::from_millis(100), "{outcome:?}");
}
