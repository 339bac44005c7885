//! The results of many seeds.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LateDeliveries, Promise, Summary, Violation};

/// The upper bounds of the lateness histogram, in seconds. A delivery that is 20 s late takes 30 s.
const LATENESS_BOUNDS: [u64; 4] = [1, 5, 20, 60];

/// Counts late deliveries apart from other failures. A seed can have both.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// The totals of the seeds that passed.
    summary: Summary,
    late_seeds: BTreeMap<u64, LateDeliveries>,
    /// The seeds that violate another promise.
    failed_seeds: BTreeMap<u64, Promise>,
}

impl Tally {
    /// Adds the result of `seed`.
    pub fn add_result(&mut self, seed: u64, result: Result<Summary, Violation>) {
        match result {
            Ok(summary) => self.summary.add_counts(&summary),
            Err(Violation { promise, late_deliveries, .. }) => {
                self.late_seeds.extend(late_deliveries.map(|deliveries| (seed, *deliveries)));
                self.failed_seeds
                    .extend((promise != Promise::DeliveryDeadline).then_some((seed, promise)));
            }
        }
    }

    /// Adds the results of other seeds.
    pub fn merge(&mut self, other: Self) {
        self.summary.add_counts(&other.summary);
        self.late_seeds.extend(other.late_seeds);
        self.failed_seeds.extend(other.failed_seeds);
    }

    /// Returns the number of seeds with a late delivery.
    pub fn count_late_seeds(&self) -> usize {
        self.late_seeds.len()
    }

    /// Returns the number of seeds that violate a promise other than the ten seconds.
    pub fn count_failed_seeds(&self) -> usize {
        self.failed_seeds.len()
    }

    /// Writes one row per class of late seeds, with the worst seed of the class.
    fn write_classes<K: Ord>(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        title: &str,
        classify: impl Fn(&LateDeliveries) -> (K, String),
    ) -> fmt::Result {
        let mut classes = BTreeMap::<_, (usize, (Duration, u64))>::new();
        for (&seed, deliveries) in &self.late_seeds {
            let (seed_count, worst) = classes.entry(classify(deliveries)).or_default();
            (*seed_count, *worst) =
                (*seed_count + 1, (deliveries.worst.lateness, seed).max(*worst));
        }
        writeln!(formatter, "Late seeds by {title}:")?;
        classes.iter().try_for_each(|((_, label), (seed_count, (lateness, seed)))| {
            writeln!(
                formatter,
                "{seed_count:>12} {label} (worst: {lateness:.1?} late, seed {seed})"
            )
        })
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Totals of the seeds that passed:\n{}", self.summary)?;
        let mut seed_counts = BTreeMap::from([(Promise::DeliveryDeadline, self.late_seeds.len())]);
        for &promise in self.failed_seeds.values() {
            *seed_counts.entry(promise).or_default() += 1;
        }
        writeln!(formatter, "Failed seeds by checker:")?;
        for (promise, seed_count) in seed_counts {
            writeln!(formatter, "{seed_count:>12} {promise:?}")?;
        }
        if self.late_seeds.is_empty() {
            return Ok(());
        }
        self.write_classes(formatter, "worst lateness", |deliveries| {
            let seconds = deliveries.worst.lateness.as_secs();
            let index = LATENESS_BOUNDS.partition_point(|&bound| bound <= seconds);
            let label = match LATENESS_BOUNDS.get(index) {
                Some(bound) => format!("under {bound} s"),
                None => format!("{} s or more", LATENESS_BOUNDS[index - 1]),
            };
            (index, label)
        })?;
        self.write_classes(formatter, "number of faults in force", |deliveries| {
            let fault_count = deliveries.worst.faults.len();
            (fault_count, format!("with {fault_count}"))
        })?;
        let late_count: usize = self.late_seeds.values().map(|deliveries| deliveries.count).sum();
        let draft_count: usize = self.late_seeds.values().map(|it| it.draft_count).sum();
        writeln!(formatter, "Late deliveries: {late_count}, of which {draft_count} are drafts")
    }
}
