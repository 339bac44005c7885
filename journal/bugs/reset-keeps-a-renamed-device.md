# `devices reset --keep NAME` keeps a stolen phone that has taken the name

Row: new, rank 1. Status: fixed.

**Found by** an independent tester (a model) of membership. A thief swapped the names of the phone and the tablet, and the documented command kept the phone.

**Cause.** Every live sibling can rename any device, and `--keep` resolved names.

**Fix.** It takes only an ID or a prefix, and its error says to read that on the kept device.

**Other options.** `devices revoke` still takes a name. A thief that can rename can also revoke the tablet and link further devices, so only a reset is promised against it.

**Cost.** Scripts that pass a name fail with exit code 3.

**Tests.** `devices_are_listed_by_name_and_a_revoked_one_says_so`; the script `membership/reset_keeps_a_stolen_device_by_name`.
