# A courier's imports wait for minutes behind its own sends, orphans or a backoff

Row N73 and a new trigger, rank 2. Status: partly fixed.

**Found by** independent testers (models) of the sync client and of recorded histories.

| Trigger | Cause | Status |
|---|---|---|
| The device uploads its own file: 179 s | No round could upload while any own upload was queued | Fixed: 0.8 s |
| It sends three messages per second on a 600 ms link: without limit | The same, while any batch of the topic was in flight | Fixed: 0.9 s |
| An earlier import has orphans: up to 822 s | Refused bytes are charged to one budget for all topics (`held_imports.rs`) | Open |
| Another courier delivers the dependency: up to 300 s | A courier does not subscribe, so only its upload backoff finds out | Open |

**Fix.** The wait existed so that a repair would not repeat the device's queued events. A repair now skips those, by an index on the
upload queue, and a topic with imports waits only for its own earlier repairs. Ranking the classes instead would have fixed the first trigger alone.

**Cost.** One more index entry for each queued upload.

**For the rest.** A budget per topic needs a rule for when a new import clears it; clearing at each import lets LAN traffic upload the orphans without limit. The last trigger
needs the courier to hear of its topics' control events, by a subscription or a poll that does not back off.

**Tests.** `import_is_uploaded_during_steady_own_sends`, `import_overtakes_an_own_file_which_is_uploaded_once`. Expected failures:
`repro/sync/courier_with_orphans_delays_other_imports`, `repro/sync/carried_events_wait_after_their_dependency_is_saved`.
