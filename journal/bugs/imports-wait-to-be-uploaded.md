# A courier's imports wait for minutes behind its own sends, orphans or a backoff

Row N73 and a new trigger, rank 2. Status: fixed.

**Found by** independent testers (models) of the sync client and of recorded histories.

| Trigger | Cause | Status |
|---|---|---|
| The device uploads its own file: 179 s | No round could upload while any own upload was queued | Fixed: 0.8 s |
| It sends three messages per second on a 600 ms link: without limit | The same, while any batch of the topic was in flight | Fixed: 0.9 s |
| An earlier import has orphans: up to 822 s | Refused bytes were charged to one budget for all topics | Fixed: 0.2 s |
| Another courier delivers the dependency: up to 300 s | A courier does not subscribe, so only its upload backoff found out | Fixed: about 5 s at most |

**Fix.** The wait existed so that a repair would not repeat the device's queued events. A repair now skips those, by an index on the
upload queue, and a topic with imports waits only for its own earlier repairs. Ranking the classes instead would have fixed the first trigger alone.

**Cost.** One more index entry for each queued upload.

**Orphans.** Each topic has its own budget. An import resets it only for the epochs that have never been refused, because clearing all of it would let LAN traffic
upload the orphans without limit. For up to four absent dependencies of a topic, the shortest refused event is offered every 5 s. When one is saved, the budget and the
backoff end. That costs about 8 MB a day per dependency for as long as it is absent, in low-power mode too. The probes of all topics share 1 KiB/s, so dozens of them,
or long ones, lengthen the interval beyond ten seconds.

**Tests.** `import_is_uploaded_during_steady_own_sends`, `import_overtakes_an_own_file_which_is_uploaded_once` and `orphans::*` in the sync client's tests.
