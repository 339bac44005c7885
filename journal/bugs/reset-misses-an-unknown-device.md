# A reset does not tell a device that it never knew

No row, rank 3. Status: fixed if a sibling that knows the device connects.

**Found by** the random histories of an independent tester (a model) of membership: `is_revoked` stayed false on a device of a user without groups.

**Cause.** The resetting device tells the devices in its log, its lookups and its groups. A link that was uploaded after the lookup is in none of them.

**Fix.** A device that merges a log which no longer lists one of its siblings passes that log on to it, once.

**Cost.** Up to 23 notices per sibling and reset.

**Test.** `reset_reaches_a_device_that_only_an_excluded_sibling_knows`.
