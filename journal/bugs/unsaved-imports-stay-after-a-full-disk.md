# `unsaved_imports` stays above 0 in a history with full devices

Rank 3. Status: fixed.

**Found by** an independent tester (a model) in the [final history check](../final-history-check.md). The count stayed 2 in both runs of seed 9106, and `cee197a` has the symptom too.

**Reproduction.** Seed 9106 with the profile for full devices was clean when repeated. With only transfers as local actions, four of six histories showed it:
`record_history.py --local-actions transfer --device-faults "full full offline" --device-fault-threads 7 --text-scale 150 --urgent-ratio 0.2 --rate 8 --users 6`.

**Wrong guesses.** Orphans whose parent the full store had refused, control events that a review withholds, and a lost report after a failed commit. Copies of five stuck stores ruled out the first two:
each stuck topic had only control events, none held and none withheld, and was not a group of that device. They were other devices' inboxes.

**Cause.** An import ends when no class of its topic needs a round, and that was checked only when a round finished. A refused message suspends the rounds of messages in all topics. So the
control rounds of the inbox finished first. When messages resumed, that class had nothing to compare and was dropped without a round, and nothing checked again. Relays had the events all along.

**Fix.** Dropping a class reports `Skipped`, which runs the same check.

**Test.** `import_without_messages_is_released_although_rounds_of_messages_were_suspended`. Two earlier versions passed without the fix, because a suspension lasts only while messages keep arriving.
