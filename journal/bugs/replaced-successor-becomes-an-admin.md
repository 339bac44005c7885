# A replaced successor still becomes the senior admin

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Offline, an admin left with the successor Bao, and then corrected that to Dana. Both became admins, and Bao was senior.

**Cause.** The second leave replaced the first, but not its promotion.

**Fix.** The queue marks a promotion that a leave has made, and a leave with a successor deletes it. A separate promotion stays.

**Test.** In `mishaps/overlapping_calls.rs`: `second_leave_does_not_keep_the_first_successor`.
`tests/reproductions/clients/replaced_successor_still_becomes_an_admin`.
