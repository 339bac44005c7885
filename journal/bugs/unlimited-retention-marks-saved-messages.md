# After `set-retention --unlimited`, a removal marked expired messages

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. An admin that had missed 100 expired messages removed their author, and all became `after_removal`.

## Cause

A device ignores reports of expired messages unless the signed directory has a retention period, because they could only be forged.
`--unlimited` removed the period, so the directory no longer showed that anything could have expired.

## Fix

The successor of a directory with a period always has one: unlimited is 2^32 - 1 seconds. That also corrects imports and history requests,
which make the same test. Believing every report would let one relay unmark late messages in networks that never had retention.

## What remains

A network that became unlimited with an earlier release must set a period and then `--unlimited` again. Relays keep sweeping hourly, and delete nothing.

Tests: `removal_after_retention_has_become_unlimited_marks_no_expired_message` and tests/reproductions/operator/unlimited_retention_marks_saved_messages.py.
