# The unread bar stayed after its dismissal

Rank 3. Status: fixed.

The web test "what was read stays read, and nothing else becomes read" timed out in one of five loaded runs: "6 unread messages above" stayed visible.

The page reads its window again only if the group's counts change. If six messages arrive and are dismissed between two reads of the counts, those are equal.
A dismissal now always marks the window as stale. The test "dismissed messages stop counting although the group's counts have not changed" forces that order.

Cost: at most one more read of the window per dismissal.
