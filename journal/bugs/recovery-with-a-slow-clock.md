# A device that recovers with a slow clock starts as revoked

Rows N62 and K9, rank 2. Status: fixed where the recovery reaches a relay; otherwise the user is told.

**Found by** an independent tester (a model) of membership.

**How it showed.** `init --recover` ran with a clock behind the user's last reset. The device connected and reported `device_revoked`.

**Cause.** A `Recover` entry takes its generation from the clock, and a reset of a higher generation discards it.

**Two histories give the device the same store, clock and events:**

1. The owner resets at noon, and recovers at one with a clock that reads eleven. The clock is corrected before the device connects.
2. The owner recovers at eleven, loses the device before it connects, and resets at noon to exclude it.

Repeating the recovery after a lookup would readmit the lost device in the second.

**Fix.** `hoska init --recover` looks up the user's resets with a temporary store, while the owner is present, and dates the recovery after them. That separates the two histories.

The bindings' `recover_user` does the same. Without a relay, the device still starts as revoked. `warning` in its identity then names the clocks, and `me`, `status`, `devices list` and the web client show it.

**An offline reset (K9)** has the same two histories: it followed another reset or recovery whose clock was fast, or it preceded one that answered this device's loss. Repeating it would let a lost device exclude its owner's
new one (`device_that_is_recovered_after_an_offline_reset_stays_a_member`). So it still loses, but no longer silently: `warning` lists the devices that it has not excluded, until they are revoked or the user resets again.

**Cost.** `init --recover` connects, and takes 5 s if no relay answers. A rightful later recovery causes the warning too. Still silent: a reset that keeps a device, and has a later time than a sibling's revocation of that device.
It looks like the return of a found phone.

**Tests.** `mishaps/wrong_clocks.rs`; the script `membership/recovery_with_slow_clock_is_revoked`. Expected to fail: `offline_reset_with_a_slow_clock_…` and `offline_recovery_with_a_slow_clock_…`.
