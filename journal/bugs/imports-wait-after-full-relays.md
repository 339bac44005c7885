# Imports wait for minutes after full relays have space again

Row: new, rank 2. Status: fixed.

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** `unsaved_imports` stayed above 0 for up to four minutes on 2 or 3 of 8 devices, after relays had been full for 9 s.

**Cause.** A refused repair was dropped after four passes. The next round, which uploads and confirms imports, backs off to 300 s.

**Fix.** One refused batch of each topic with imports keeps retrying, as for the device's own events. When it is saved, the rounds restart.

That left one device waiting for over 90 s in some runs. Ending the backoff at every newly saved upload was not enough. A trace showed that all paths shared one backoff, which grew with
each path and outlasted their connections: after 11 s, the next round was 169 s away. Each path now has its own.

**Cost.** One batch per such topic every 3 s while all relays are full. Events that no relay accepts are offered more often after each connection.

**Tests.** `import_is_delivered_and_confirmed_soon_after_full_relays_have_space`, and `tests/reproductions/history/unsaved_imports_stays_set_after_full_relays`, which depends on timing.
