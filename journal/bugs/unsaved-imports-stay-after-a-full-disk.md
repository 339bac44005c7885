# `unsaved_imports` stays above 0 in a history with full devices

Rank 3. Status: open, not attempted. The cause is unknown.

**Found by** an independent tester (a model) in the [final history check](../final-history-check.md). The count stayed 2 in both runs of seed 9106, and `cee197a` has the symptom too.

It has no script.
