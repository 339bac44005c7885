//! A sparse histogram that shards can merge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The bits kept after a value's leading one. Quantiles are at most 1/64 too high.
const PRECISION_BITS: u32 = 6;

/// Counts values, some of which may be infinite.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Counts by the highest value of the bucket.
    buckets: BTreeMap<u64, u64>,
    max: u64,
    infinite_count: u64,
}

impl Histogram {
    /// Counts a value. One below zero, which a clock offset can cause, counts as zero.
    pub fn record(&mut self, value: i64) {
        let value = value.max(0).cast_unsigned();
        let dropped_bits = value.checked_ilog2().unwrap_or(0).saturating_sub(PRECISION_BITS);
        *self.buckets.entry(value | ((1 << dropped_bits) - 1)).or_default() += 1;
        self.max = self.max.max(value);
    }

    pub fn record_infinite(&mut self) {
        self.infinite_count += 1;
    }

    /// Counts `None` as infinite.
    pub fn record_optional(&mut self, value: Option<i64>) {
        match value {
            Some(value) => self.record(value),
            None => self.record_infinite(),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bucket, &count) in &other.buckets {
            *self.buckets.entry(bucket).or_default() += count;
        }
        self.max = self.max.max(other.max);
        self.infinite_count += other.infinite_count;
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.values().sum::<u64>() + self.infinite_count
    }

    pub fn get_infinite_count(&self) -> u64 {
        self.infinite_count
    }

    /// Returns the least value that `share` of all values do not exceed, or NaN if there are none.
    pub fn get_quantile(&self, share: f64) -> f64 {
        let mut remaining = (share * self.get_count() as f64).ceil() as u64;
        for (&bucket, &count) in &self.buckets {
            if remaining <= count {
                return bucket.min(self.max) as f64;
            }
            remaining -= count;
        }
        if self.infinite_count > 0 { f64::INFINITY } else { f64::NAN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_are_upper_bounds() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=100_000).for_each(|value| halves[value as usize % 2].record(value));
        let [mut all, odd] = halves;
        all.merge(&odd);
        assert!((99_000.0..=99_000.0 * 65.0 / 64.0).contains(&all.get_quantile(0.99)));
        assert_eq!(all.get_quantile(1.0), 100_000.0);
    }

    #[test]
    fn missing_values_count_as_infinite() {
        let mut histogram = Histogram::default();
        (0..98).for_each(|_| histogram.record(5));
        (0..2).for_each(|_| histogram.record_infinite());
        assert_eq!([0.98, 0.99].map(|share| histogram.get_quantile(share)), [5.0, f64::INFINITY]);
    }
}
