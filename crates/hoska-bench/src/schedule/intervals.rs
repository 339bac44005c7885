//! Arithmetic on time that has gaps. The gaps are sorted by their start, and may overlap.

use std::ops::Range;

use crate::clock::Micros;

/// Returns the length of the part of `interval` that is outside of `gaps`.
pub fn count_time_between(
    gaps: impl Iterator<Item = Range<Micros>>,
    interval: Range<Micros>,
) -> Micros {
    let (mut length, mut start) = (interval.end - interval.start, interval.start);
    for gap in gaps {
        length -= (gap.end.min(interval.end) - gap.start.max(start)).max(0);
        start = start.max(gap.end);
    }
    length
}

/// Returns when `duration` has passed since `start` outside of `gaps`.
pub fn add_time_between(
    gaps: impl Iterator<Item = Range<Micros>>,
    mut start: Micros,
    mut duration: Micros,
) -> Micros {
    for gap in gaps {
        if start + duration < gap.start {
            break;
        }
        duration -= (gap.start - start).max(0);
        start = start.max(gap.end);
    }
    start + duration
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adding_and_counting_skip_overlapping_gaps() {
        let gaps = || [10..20, 15..30, 16..17, 40..50].into_iter();
        for (start, duration, end) in
            [(0, 5, 5), (0, 15, 35), (12, 0, 30), (35, 10, 55), (60, 1, 61)]
        {
            assert_eq!(add_time_between(gaps(), start, duration), end);
            assert_eq!(count_time_between(gaps(), start..end), duration);
        }
    }
}
