# Restored drafts race with joins, removals, leaves and outages

Four new bugs, ranks 1 and 2. Status: fixed.

Found by independent testers (models) who tried to break the fixes of N109 and N40.

| Script | How it showed | Cause |
|---|---|---|
| `followup/cancelled_draft_is_sent_despite_later_messages` | A cancelled draft was sent | The review missed groups that the device was still joining, and control events |
| `followup/restored_draft_stays_queued_after_a_removal_elsewhere` | A draft stayed queued | The review waited for a group that was never confirmed |
| `history/restored_draft_is_not_sent_with_two_relays_down` | The same | No group is confirmed while two relays are down |
| `followup/leave_overtakes_a_restored_draft` | The draft failed, and its user was no member any more | The leave did not see it |

**Fix.** [A restored draft is never sealed](restore-sends-a-cancelled-draft.md), so nothing depends on other groups, and its wait has a timeout that only fails it.
A leave is refused while the group shows one as queued, and a queued leave behind one fails. A leave that waited would end the same way: the draft fails, and then cannot be sent again.
An addition need not wait, because only the user sends the draft.

The script of the leave expected the moved draft to be sent by itself. It now expects the refusal, sends the draft again, and still requires its delivery.

**Tests.** `restores::restored_draft_is_never_sealed_*`, `restored_draft_fails_although_*` and `leave_does_not_overtake_a_restored_draft`.
