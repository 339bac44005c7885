//! An ideal link, which transmits whenever an event is waiting. It has a backlog while it does.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

/// When an event can enter a link, and the bytes that it needs there.
pub type Arrival = (Duration, u64);

/// The bytes per second of a link in adjacent intervals. Afterwards it has no limit.
pub type Rates = Vec<(Range<Duration>, NonZeroU32)>;

/// Returns the longest time for which the link is busy without a break. A backlog counts only if it
/// starts by `deadline`, as extended by the earlier ones. `arrivals` are in ascending order.
pub fn find_longest_backlog(arrivals: &[Arrival], rates: &Rates, deadline: Duration) -> Duration {
    let (mut longest, mut busy) = (Duration::ZERO, Duration::ZERO..Duration::ZERO);
    for &(time, byte_count) in arrivals {
        if time > busy.end {
            if time > deadline + longest {
                break;
            }
            busy = time..time;
        }
        busy.end = compute_end_time(busy.end, byte_count, rates);
        longest = longest.max(busy.end - busy.start);
    }
    longest
}

/// Returns when a transmission that starts at `time` ends.
fn compute_end_time(mut time: Duration, byte_count: u64, rates: &Rates) -> Duration {
    // The time that the rest would take at one byte per second.
    let mut work = Duration::from_secs(byte_count);
    for (interval, rate) in rates {
        if interval.contains(&time) {
            if time + work / rate.get() <= interval.end {
                return time + work / rate.get();
            }
            work -= (interval.end - time) * rate.get();
            time = interval.end;
        }
    }
    time
}
