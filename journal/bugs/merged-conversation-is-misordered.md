# A direct conversation of two groups is ordered by clocks, and Edit drops a parent

Row N95, rank 2. Status: partly fixed.

Found by an independent tester (a model) of the web client. A question from a fast clock stayed below its answers. An
edited reply lost its parent.

**Cause.** The groups were interleaved by `sent_at_ms`, and `edit` dropped the parent in any other group.

**Fix.** A message of this device follows what the device had received by then, and precedes the rest. Two messages of
the peer are compared by the peer's clock. `edit` keeps the parent between direct groups of one pair.

**Rejected and left.** My first rule let arrival order override the clock for all messages. An existing test showed that
an import then orders by group. Messages of the user's other devices are still compared with the peer's by clocks; a
common order needs a causal link between the groups. Listing the unselected group first needs no clock, but would hide
each later reply to it above the whole history; that was not built.

**Tests.** "a fast clock does not put a question after the answers that arrived later", "two groups of one pair share a
composition, and Edit keeps a parent"; `tests/reproductions/web/direct_conversation_is_ordered_by_clocks` and `edit_drops_parent_*`.
