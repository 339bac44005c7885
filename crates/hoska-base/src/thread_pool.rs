//! The threads that share hashing and verification with the writer during bulk work.

use std::sync::LazyLock;

pub use rayon::{ThreadPool, ThreadPoolBuilder};

/// A shorter part is not worth waking a thread.
const MIN_PART_LENGTH: usize = 256;

/// A pool that its first use starts, so a device with only live traffic has no such threads. The
/// default has none, and does all work on the calling thread.
#[derive(Clone, Copy, Default)]
pub struct LazyPool(Option<&'static LazyLock<Option<ThreadPool>>>);

impl LazyPool {
    /// `pool` is `None` if its threads cannot start or would not help.
    pub fn new(pool: &'static LazyLock<Option<ThreadPool>>) -> Self {
        Self(Some(pool))
    }

    /// Starts the pool if necessary, and returns it.
    pub fn get(self) -> Option<&'static ThreadPool> {
        self.0?.as_ref()
    }

    /// Applies `function` to each of `items`, on this thread and, if they are many, on the pool.
    pub fn map_in_parallel<T: Sync, U: Send>(
        self,
        items: &[T],
        function: impl Fn(&T) -> U + Sync,
    ) -> Vec<U> {
        let map_part = |part: &[T]| Vec::from_iter(part.iter().map(&function));
        let Some(pool) = (items.len() > MIN_PART_LENGTH).then(|| self.get()).flatten() else {
            return map_part(items);
        };
        let part_length = items.len().div_ceil(pool.current_num_threads() + 1).max(MIN_PART_LENGTH);
        let (own_part, rest) = items.split_at(part_length);
        let mut parts = Vec::from_iter(rest.chunks(part_length).map(|part| (part, Vec::new())));
        let mut results = pool.in_place_scope(|scope| {
            for (part, results) in &mut parts {
                scope.spawn(|_| *results = map_part(part));
            }
            map_part(own_part)
        });
        parts.into_iter().for_each(|(_, part_results)| results.extend(part_results));
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static POOL: LazyLock<Option<ThreadPool>> =
        LazyLock::new(|| ThreadPoolBuilder::new().num_threads(4).build().ok());

    #[test]
    fn results_keep_the_order_of_the_items() {
        for pool in [LazyPool::new(&POOL), LazyPool::default()] {
            for length in [0, 1, MIN_PART_LENGTH, MIN_PART_LENGTH + 1, 4099] {
                let results = pool.map_in_parallel(&Vec::from_iter(0..length), |item| item + 1);
                assert_eq!(results, Vec::from_iter(1..=length));
            }
        }
    }
}
