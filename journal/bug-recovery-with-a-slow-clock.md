# A device that recovers with a slow clock starts as revoked

Row N62, rank 2. Status: not reached; the analysis below found no safe change of the rules.

**Found by** an independent tester (a model) of membership.

**How it showed.** `init --recover` ran with a clock behind the user's last reset. The device connected and reported `device_revoked`.

**Cause.** A `Recover` entry takes its generation from the clock, and a reset of a higher generation discards it.

**Two histories give the device the same store, clock and events:**

1. The owner resets at noon, and recovers at one with a clock that reads eleven. The clock is corrected before the device connects.
2. The owner recovers at eleven, loses the device before it connects, and resets at noon to exclude it.

Repeating the recovery after a lookup would readmit the lost device in the second. The device therefore stays revoked and says so, and the owner recovers again
with the right time. A lookup during `init`, while the owner is present, would separate the two where relays are reachable. It was not tried.

**Script.** `repro/membership/recovery_with_slow_clock_is_revoked`.
