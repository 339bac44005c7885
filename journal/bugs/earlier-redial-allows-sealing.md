# An export or a draft relies on the failed attempts for earlier work

Rank 1. Status: fixed.

**Found by** independent testers (models) of the sync client, the second case by reading.

**How it showed.** An export 0.5 s after the return of a 2G uplink sealed an older draft at once, and a removed member read it.
Likewise, a draft shared the wait that a review or a rotation of its group had started.

**Cause.** A group's attempts counted from its first work of any kind, for the whole outage.

**Fix.** A group's first draft restarts its attempts. An export, closure or leave restarts those that have already failed.

**Remains.** A draft that joins a waiting one shares that one's attempts, or a user who keeps writing would never reach a LAN.

**Cost.** In a dead zone, every export with something to seal waits 6 s, or 2.5 s if attempts are refused.

**Tests.** `export_does_not_rely_on_the_failed_attempts_for_an_earlier_draft`, `first_draft_does_not_share_the_redial_of_earlier_work`, and
`tests/reproductions/sync/export_after_an_outage_seals_for_a_removed_member`.
