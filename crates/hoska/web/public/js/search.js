/** @file Binary search. */

/**
 * Returns the length of the prefix of `items` that satisfies `isInPrefix`, in logarithmic time.
 * @template T
 * @param {ArrayLike<T>} items
 * @param {(item: T) => boolean} isInPrefix
 */
export function findPartitionPoint(items, isInPrefix) {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (isInPrefix(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}
