# A relay swept with a retention period that had been extended

Rank 1. Status: fixed.

**Found by** a reading of the code.

**How it showed.** The period went from 30 to 90 days while one of three relays was down, cut off or paused, or while two were down. Those deleted 102 events that were 30 days old.

**Cause.** A relay deleted by whichever directory it had.

**Fix.** Each step of a deletion needs evidence, at most a second old, that every other relay of the directory has the same directory: its announcement, and a copy report that
was requested after the last gap of the link. The report rules out input that was buffered during a pause. A new directory restarts a sweep. Compaction needs no evidence.

| Rejected | Why |
|---|---|
| A majority after each start, the first fix | A relay that was cut off later kept deleting. |
| A majority before each sweep | `publish` may have reached a single relay, and then says that the others will adopt the directory. |

**Cost.** No relay deletes while one is down or unreachable, until it returns or is removed. Disks can fill meanwhile, and relays then refuse. `retention_delay_seconds` shows the wait.

**Tests.** `*_during_an_extension_deletes_nothing*` and `retention_continues_after_the_removal_of_a_lost_relay`.
`compaction_keeps_an_unreadable_record_until_it_is_readable_or_replaced` stopped two relays to keep them from replacing a record. It now makes their copies unreadable, and also checks that the sweep has run.
