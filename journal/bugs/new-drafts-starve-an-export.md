# New drafts starve an export without an uplink

Rank 3. Status: fixed.

**Found by** an independent tester (a model) of the fix that makes exports wait for relays. At 50 drafts per second in five groups, an export took 9 to 64 s.

**Cause.** An export also sealed drafts that were written after its call, and each group's next draft starts another redial of 6 s.

**Fix.** The call records the groups that have work. The export waits for relays only in those, until it has emptied each one's outbox once.
It also restarts the redials that have not failed yet, because those may have begun before the uplink's return. A group with a LAN peer keeps its redial.

**Cost.** A draft that is written during an export may be missing from it, and then stays `queued`.

**Tests.** `export_does_not_wait_for_drafts_that_follow_its_call`, and `tests/reproductions/sync/export_is_starved_by_new_drafts`, whose export now takes 6 s.
