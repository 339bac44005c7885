# A 25th device excludes one that nobody revoked, and marks its messages

Row N56, rank 1. Status: partly fixed.

**Found by** an independent tester (a model) of membership.

**Cause.** A device beyond the 24 lowest IDs is not live, and no entry excludes it, so it got the cutoff that covers nothing. The list of devices showed it as live.

**Fix.** A device with a link and no revocation has no cutoff. This judges stored events differently, but only lifts marks. The list shows which devices are live.

**Cost.** The device with the highest ID still loses access, and shows `device_revoked`, until the user revokes another one or resets.

**Tests.** `device_beyond_the_limit_of_live_devices_keeps_its_messages`; the script `membership/recovery_beyond_24_devices_marks_saved_messages`.
