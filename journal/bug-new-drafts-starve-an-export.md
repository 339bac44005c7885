# New drafts starve an export without an uplink

Rank 3. Status: open, not attempted.

**Found by** an independent tester (a model) of the fix that makes exports wait for relays. At 50 drafts per second in five groups, an export took 9 to 64 s.

**Cause.** An export also seals drafts that were written after its call, and each group's next draft starts another redial of 6 s. Sealing only the drafts
from before the call would bound the wait.

**Test.** `repro/sync/export_is_starved_by_new_drafts`, which depends on a race.
