# Grants are sealed before their checks, and related faults

Rows N50, N52, N56, N57, N63 to N66, N114, N115, K5 and K6, and six new bugs, ranks 1 to 3. Status: tried.

**Found by** independent testers (models) of membership and of recorded histories. The reports in `repro/` have the
causes.

**Attempt.** The commit "Try queuing grants until their checks", which the next one reverts, has a fix and a journal
file for most. Their scripts passed once each, except those of N66 and of recovery with a full log. So did
`open-violations`, and 1,200 new seeds showed only lateness.

**Why it is reverted.** It queues offline additions and promotions, which fails five process tests; browser tests were
not run. A last admin's leave behind a queued addition is accepted instead of refused. `seed-809443` is 0.4 s late with
one seed.

**Without a script.** After a reset revives a device, it cannot remove while pending, a last admin stays pending, and a
removed member with an old store can admit it.

**Tests.** The `membership`, `followup` and `history` entries of `repro/expectations.toml`.
