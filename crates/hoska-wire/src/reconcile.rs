//! Answers [`crate::query::Query::Compare`] from per-epoch digests.

use crate::digest::{Digest, Fingerprint};
use crate::envelope::Epoch;
use crate::query::{Difference, Range};

/// The most subranges in one [`Difference::Diverged`].
pub const MAX_SUBRANGES: usize = 16;

/// Sets usually differ in their newest epochs, so each of these gets its own subrange.
const SINGLE_EPOCH_SUBRANGES: usize = 4;

/// Returns the part of `digests`, which ascend by epoch, that lies in `range`.
pub fn select_digests(digests: &[(Epoch, Digest)], range: Range) -> &[(Epoch, Digest)] {
    let digests = &digests[digests.partition_point(|(epoch, _)| *epoch < range.first)..];
    &digests[..digests.partition_point(|(epoch, _)| *epoch <= range.last)]
}

/// Returns the digest of the union of `digests`.
pub fn sum_digests(digests: &[(Epoch, Digest)]) -> Digest {
    digests.iter().map(|(_, digest)| *digest).sum()
}

/// Computes how the replica's events in `range` differ from the requester's.
///
/// `digests` are the replica's nonempty epochs of `range.class`, ascending; those outside `range`
/// are ignored. `sum_prefix(epoch, count)` returns the digest of the first `count` events of
/// `epoch` in the replica's order, where `count` is neither zero nor the whole epoch.
pub fn compare_range<E>(
    range: Range,
    requester: Fingerprint,
    digests: &[(Epoch, Digest)],
    sum_prefix: impl FnOnce(Epoch, u64) -> Result<Digest, E>,
) -> Result<Difference, E> {
    let digests = select_digests(digests, range);
    let total = sum_digests(digests);
    if total.to_fingerprint() == requester {
        return Ok(Difference::Equal);
    }
    // A requester that is only behind has the replica's first `requester.count` events.
    let mut prefix = Digest::default();
    let boundary = digests.iter().find(|(_, digest)| {
        let is_boundary = digest.count > requester.count - prefix.count;
        if !is_boundary {
            prefix += *digest;
        }
        is_boundary
    });
    if let (Some(&(epoch, _)), Some(&(last_epoch, last))) = (boundary, digests.last()) {
        let skip = requester.count - prefix.count;
        if skip > 0 {
            prefix += sum_prefix(epoch, skip)?;
        }
        if prefix.to_fingerprint() == requester {
            return Ok(Difference::Behind {
                epoch,
                skip,
                last_epoch,
                last_count: last.count,
                fingerprint: total.to_fingerprint(),
            });
        }
    }
    Ok(Difference::Diverged(split_range(range, digests)))
}

/// Partitions `digests` into at most [`MAX_SUBRANGES`] ascending subranges.
fn split_range(range: Range, digests: &[(Epoch, Digest)]) -> Vec<(Range, Fingerprint)> {
    let (older, newest) = digests.split_at(digests.len().saturating_sub(SINGLE_EPOCH_SUBRANGES));
    let chunk_length = older.len().div_ceil(MAX_SUBRANGES - SINGLE_EPOCH_SUBRANGES).max(1);
    let summarize_chunk = |chunk: &[(Epoch, Digest)]| {
        let (first, last) = (chunk[0].0, chunk[chunk.len() - 1].0);
        (Range { first, last, ..range }, sum_digests(chunk).to_fingerprint())
    };
    older.chunks(chunk_length).chain(newest.chunks(1)).map(summarize_chunk).collect()
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::{Class, EventId};

    const EVENTS_PER_EPOCH: u64 = 5;
    const ALL: Range = Range { class: Class::Message, first: 0, last: Epoch::MAX };

    /// Event `index` is in epoch `1 + index / EVENTS_PER_EPOCH`.
    fn sum_events(indexes: impl Iterator<Item = u64>) -> Digest {
        indexes.map(|index| EventId(*blake3::hash(&index.to_be_bytes()).as_bytes())).sum()
    }

    fn compare(range: Range, requester: Digest, replica_epoch_count: Epoch) -> Difference {
        let sum_prefix = |epoch: Epoch, count| {
            sum_events((u64::from(epoch - 1) * EVENTS_PER_EPOCH..).take(count as usize))
        };
        let digests: Vec<_> = (1..=replica_epoch_count)
            .map(|epoch| (epoch, sum_prefix(epoch, EVENTS_PER_EPOCH)))
            .collect();
        let Ok(difference) = compare_range(range, requester.to_fingerprint(), &digests, |e, n| {
            Ok::<_, Infallible>(sum_prefix(e, n))
        });
        difference
    }

    #[test]
    fn epochs_outside_the_range_are_ignored() {
        let range = Range { first: 2, last: 3, ..ALL };
        assert_eq!(compare(range, sum_events(5..15), 9), Difference::Equal);
    }

    #[test]
    fn every_proper_prefix_is_behind() {
        for count in 0..15 {
            let expected = Difference::Behind {
                epoch: 1 + (count / EVENTS_PER_EPOCH) as Epoch,
                skip: count % EVENTS_PER_EPOCH,
                last_epoch: 3,
                last_count: EVENTS_PER_EPOCH,
                fingerprint: sum_events(0..15).to_fingerprint(),
            };
            assert_eq!(compare(ALL, sum_events(0..count), 3), expected);
        }
    }

    #[test]
    fn gap_diverges_into_bounded_subranges_that_cover_every_event() {
        for epoch_count in [1, 4, 5, 16, 17, 1000] {
            let Difference::Diverged(parts) = compare(ALL, sum_events(1..3), epoch_count) else {
                panic!("expected Diverged for epoch_count {epoch_count}");
            };
            assert!(parts.len() <= MAX_SUBRANGES);
            assert!(parts.is_sorted_by(|left, right| left.0.last < right.0.first));
            let event_count: u64 = parts.iter().map(|(_, fingerprint)| fingerprint.count).sum();
            assert_eq!(event_count, u64::from(epoch_count) * EVENTS_PER_EPOCH);
        }
    }

    #[test]
    fn empty_replica_and_inverted_range_have_no_subranges() {
        assert_eq!(compare(ALL, sum_events(0..3), 0), Difference::Diverged(Vec::new()));
        let inverted = Range { first: 5, last: 2, ..ALL };
        assert_eq!(compare(inverted, sum_events(0..3), 9), Difference::Diverged(Vec::new()));
    }
}
