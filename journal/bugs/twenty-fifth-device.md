# A 25th device excludes one that nobody revoked, and marks its messages

Row N56, rank 1. Status: fixed where the recovery reaches a relay; otherwise the user is told.

**Found by** an independent tester (a model) of membership.

**Cause.** A device beyond the 24 lowest IDs is not live, and no entry excludes it, so it got the cutoff that covers nothing. The list of devices showed it as live.

**Fix.** A device with a link and no revocation has no cutoff. This judges stored events differently, but only lifts marks. The list shows which devices are live.

The device with the highest ID still lost access. `init --recover` and the bindings' `recover_user` now use their lookup: if the user has 24 devices, they draw keys until the new ID is above theirs, which takes 24 draws in the median. The new device is then the one that waits,
and it joins after a revocation, or resets. Every device that knows of more than 24 has a `warning` that names those beyond the limit.

**Other options.** Refusing the recovery would lock out a user who has lost all 24, or whose thief has filled the log, because a reset needs a device. A higher limit or another order would change the rosters of stored keys, and so the authors of stored messages.

**Tried and withdrawn.** A recovery without a lookup drew an ID in the highest 1/1,024 of the range, and the test below passed. That is a matter of chance: it exceeds 24 random IDs in 99% of recoveries, and an earlier such ID in half.
Concurrent links would then always displace the recovered device. The simulator's model could no longer derive a recovered device's identity either, so the change was not checked there.

**Cost.** Such a device reports `is_revoked` until then. **What remains:** without a relay and for concurrent links at the limit, the author cannot know the count. The displaced device loses no message, because its user stays entitled.

**Tests.** `mishaps/log_limits.rs`, where `recovery_without_a_lookup_displaces_no_device` and `concurrent_links_at_the_limit_…` are expected to fail. The script `membership/recovery_beyond_24_devices_marks_saved_messages` now also requires that the device keeps its access.
