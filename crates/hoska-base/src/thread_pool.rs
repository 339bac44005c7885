//! The threads that share hashing and verification with the writer during bulk work.

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// One writer cannot keep more threads busy.
const MAX_THREAD_COUNT: usize = 4;
/// A shorter part is not worth waking a thread.
const MIN_PART_LENGTH: usize = 256;

/// Started by its first use, so a device with only live traffic has no such threads. It leaves one
/// core to the writer, and is `None` if there is no other.
pub static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get) - 1;
    let builder = ThreadPoolBuilder::new()
        .num_threads(thread_count.min(MAX_THREAD_COUNT))
        .thread_name(|index| format!("hoska-verify-{index}"));
    (thread_count > 0).then(|| builder.build().ok()).flatten()
});

/// Applies `function` to each of `items`, on this thread and, if they are many, on the pool.
pub fn map_in_parallel<T: Sync, U: Send>(items: &[T], function: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let map_part = |part: &[T]| Vec::from_iter(part.iter().map(&function));
    let Some(pool) = (items.len() > MIN_PART_LENGTH).then(|| POOL.as_ref()).flatten() else {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_the_order_of_the_items() {
        for length in [0, 1, MIN_PART_LENGTH, MIN_PART_LENGTH + 1, 4099] {
            let items = Vec::from_iter(0..length);
            assert_eq!(map_in_parallel(&items, |item| item + 1), Vec::from_iter(1..=length));
        }
    }
}
