# Concurrent changes caused a storm of keys

Row N116, rank 2. Status: the storm is fixed by [turns](../merging-keys.md#turns-instead-of-repeated-merges), which replace the fix below. A burst still costs about two keys per change.

**Found by** an independent tester (a model) of large groups.

**How it showed.** 70 concurrent changes among 120 members made 621 to 2,022 keys, and a member on 2G waited over a minute for messages.

**Cause.** A merging key is the last key of a branch, so its author merged again for each further change. Other members drew a random delay at each
change and kept the shortest, so after a burst they all merged at once.

**Fix.** A device compares with relays once before it merges again, which fetches the other changes and merging keys together. A member's delay
follows from its index in the roster.

| One run, debug build | Keys | Bytes to the member on 2G | Late messages of 25 | Longest delay |
|---|---|---|---|---|
| Before | 693 | 1.41 MB | 19 | 42.4 s |
| After | 248 | 0.56 MB | 1 | 10.5 s |

**Cost.** A repeated merge is one comparison later. Until then, a concurrent joiner can seal for a user whose removal it cannot open, unless its key request is answered first.

**What remains.** The same changes make 126 keys when they are sequential, and a message can still miss ten seconds. 250 members were not measured.
In one simulation of 35 changes among 60 members, with delays of up to 400 ms, the keys ended 6.3 s after the first change. The last wave came from eight members that each rotated with a
new device's log and then merged, probably in answer to its introduction.
A prototype staggered those rotations by roster index. It changed nothing in two other simulations, whose authors were offline for their changes: 46 keys for 29 changes among 40 members, and 91 for 58 among 70.
Neither had a storm or a late message, and the prototype was not run on real processes.

**Tests.** `burst_of_concurrent_changes_causes_one_repeated_merge` and `further_changes_do_not_shorten_the_merge_delay_of_a_member` in
`mishaps/concurrent_joiners.rs`, and `tests/reproductions/scale/concurrent_changes_cause_a_rotation_storm`.
