# The recovered device of a dropped user is never told of the drop

Rank 2. Status: fixed. Found by an independent tester (a model) of histories.

**How it showed.** It stayed `device_pending` and refused sends beside a connected admin.

**Cause.** A member answered a former member's key request with a `Dropped` notice only if the group's log had the device.

**Fix.** It uses the request's introduction too, as it did for the report of a removal. It has no cost.

**Tests.** `recovered_device_of_a_dropped_user_is_told_of_the_drop`; the script `history/recovered_device_of_a_dropped_user_stays_pending`.
