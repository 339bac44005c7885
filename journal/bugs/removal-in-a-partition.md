# A removal in a partition marked saved messages for good

Row N55, rank 1. Status: fixed.

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** Four relays were split in two. An admin removed a member whose urgent messages the other side had saved, and up to 7 of 12 stayed `after_removal`.

**Cause.** A holder stayed complete while it could not reach two others, which could save events. Two homes on the admin's side confirmed the history, and the admin wrote its final cutoff.

**Fix.** The [relays' rule of completeness](healed-partition-is-complete.md) covers it: a home that lacks the reports of two relays is not complete, and notices that
before the other side can save. The admin ratifies at once, and writes the final cutoff after the heal.

**Tried.** The device withheld the cutoff while its connections reported two unreachable relays, and compared again at the heal. Its test also passed without it, so it was removed.
Those reports take 2 to 4 s, which would have left a race that the relays' rule does not have.

**Cost.** The final cutoff waits until the relays return or the operator removes them. A [provisional one](provisional-cutoff-marks-saved-messages.md) covers that time.

**Tests.** The simulator's `removal_in_a_partition_marks_only_what_its_other_side_has_not_saved`, and `tests/reproductions/history/removal_in_a_partition_marks_saved_messages`.
