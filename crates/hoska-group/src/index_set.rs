//! Sets of positions in a topological order, which represent causal pasts.

/// A set of indices as sorted, disjoint, non-adjacent half-open ranges.
///
/// A causal past holds nearly every earlier index, so it takes one range plus one for each branch
/// that it has not merged, however long the history is.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexSet(Box<[(u32, u32)]>);

impl IndexSet {
    /// Returns the set `0..end`.
    pub(crate) fn from_prefix(end: usize) -> Self {
        Self::from_ranges(vec![(0, end as u32)])
    }

    /// Returns the union of `sets`.
    pub(crate) fn from_union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::from_ranges(sets.into_iter().flat_map(|set| &set.0).copied().collect())
    }

    /// Returns a copy that also contains `index`.
    pub(crate) fn with_index(&self, index: usize) -> Self {
        Self::from_ranges([&self.0[..], &[(index as u32, index as u32 + 1)]].concat())
    }

    /// Returns a copy that does not contain `index`.
    pub(crate) fn without_index(&self, index: usize) -> Self {
        let index = index as u32;
        let split =
            |&(start, end): &(u32, u32)| [(start, end.min(index)), (start.max(index + 1), end)];
        Self::from_ranges(self.0.iter().flat_map(split).collect())
    }

    /// Returns the indices that `other` does not contain.
    pub(crate) fn subtract(&self, other: &Self) -> Self {
        let mut ranges = Vec::new();
        for &(mut start, end) in &self.0 {
            let first = other.0.partition_point(|&(_, other_end)| other_end <= start);
            for &(other_start, other_end) in other.0[first..].iter().take_while(|it| it.0 < end) {
                ranges.push((start, other_start));
                start = other_end;
            }
            ranges.push((start, end));
        }
        Self::from_ranges(ranges)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, index: usize) -> bool {
        let position = self.0.partition_point(|&(_, end)| end as usize <= index);
        self.0.get(position).is_some_and(|&(start, _)| start as usize <= index)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        self.0.iter().flat_map(|&(start, end)| start as usize..end as usize)
    }

    fn from_ranges(mut ranges: Vec<(u32, u32)>) -> Self {
        ranges.retain(|(start, end)| start < end);
        ranges.sort();
        ranges.dedup_by(|next, merged| {
            let is_contiguous = next.0 <= merged.1;
            if is_contiguous {
                merged.1 = merged.1.max(next.1);
            }
            is_contiguous
        });
        Self(ranges.into())
    }
}

impl FromIterator<usize> for IndexSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        Self::from_ranges(
            indices.into_iter().map(|index| (index as u32, index as u32 + 1)).collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn union_agrees_with_a_reference_set_and_is_canonical() {
        let build = |indices: &BTreeSet<usize>| {
            indices.iter().fold(IndexSet::default(), |set, &index| set.with_index(index))
        };
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let [left, right]: [BTreeSet<usize>; 2] =
                [(); 2].map(|()| (0..12).map(|_| rng.random_range(0..24)).collect());
            let (union, expected) =
                (IndexSet::from_union([&build(&left), &build(&right)]), &left | &right);
            assert_eq!(union, build(&expected));
            assert_eq!(union.without_index(9), build(&(&expected - &BTreeSet::from([9]))));
            assert_eq!(build(&left).subtract(&build(&right)), IndexSet::from_iter(&left - &right));
            assert!(union.iter().eq(expected.iter().copied()));
            assert!((0..25).all(|index| union.contains(index) == expected.contains(&index)));
        }
    }
}
