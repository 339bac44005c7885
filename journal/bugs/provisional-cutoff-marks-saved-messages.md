# Provisional cutoffs marked saved messages, and none was made while two relays were down

Rows K25 and K26, rank 1, and one new find of rank 2. Status: fixed, except for a part of K26.

| Row | Found by | How it showed |
|---|---|---|
| K25 | A review (a model) | Two stale devices of a removed user each revoked its phone and exported. The second cutoff marked the phone's saved messages for good. |
| K26 | The simulator | An offline admin exported a removal. Every saved message that it lacked lost its alarm until an admin synced. |
| New | An independent tester (a model) of histories | With two relays down no home is complete, so no cutoff was made, and a removed member posted unmarked. |

**Cause.** A provisional cutoff marked all that its author lacked, which is no evidence against a message. It was therefore too harmful to make on a connected device.
One outside the frontier was replaced only once per user, because each replacement costs a key.

**Fix.**

- A provisional cutoff names a time, and marks only messages that themselves claim a later one. Marks stay a function of the events. The final cutoff ignores clocks.
- A connected device makes one after 10 s without a confirmed history, with the current time.
- A void provisional cutoff does not count beside a final one that is not void. That judges stored events differently, and only lifts marks.

| Rejected | Why |
|---|---|
| No provisional cutoffs | Groups that use only files or a LAN would never mark anything. |
| Provisional marks that keep the alarm | A stolen phone could raise alarms in those groups for good. |
| Ignoring every void cutoff | A thief unmarks its messages with a leave. |
| A time in the final cutoff too | A fast clock would mark saved messages for good. So a late message that is saved before the relays return ends unmarked. |

**Cost.** An excluded device that sets its clock back is unmarked until the final cutoff, which a group without relays never gets. A cutoff has about 45 more bytes.
An independent tester (a model) showed this with a clock that is an hour slow; `tests/reproductions/history/slow_clock_leaves_late_messages_unmarked` is an expected failure. That message has the same
bytes as one that was saved an hour before the removal. The fix stays, because the old rule hid saved alarms with correct clocks. A second offline revocation before an export also moved the time for the first; each revocation now has its own time and `Cutoff` item.

**What remains of K26.** A saved message is marked until an admin's next sync if its time is not below the second of the exclusion, as from a fast clock. It has the same bytes as a later message from a correct clock.
The [users whom the target has added](joiners-of-an-excluded-admin-are-marked.md) are fixed.

**A second look at both clocks.** `exported_removal_marks_no_saved_message_from_a_slow_clock` gives the devices the same kinds of events, in the same order, as the script of the slow clock, but its message was saved before the removal.
Any rule that passes the script fails that test. These were rejected on paper:

| Rule | Why not |
|---|---|
| No exemption for a time below that of the previous message | It hides the saved alarm of a phone whose clock was reset, and misses a clock that was always slow. |
| Exempt only times after the remover's last sync | A draft has the time at which it was written, and can be saved days later. |
| Mark what the remover imports after its exclusion | Files carry saved messages too. |
| Correct the cutoff by the target's measured offset | Stores have no arrival times, and a late draft looks like a slow clock. |

Two prototypes confirmed that. Ignoring the cutoff's time failed that test and two with correct clocks. A day of tolerance passed the expected failure for a fast clock,
and failed four tests, such as `exported_exclusion_marks_only_what_was_written_after_it`.

**Tests.** `second_exported_revocation_by_a_removed_user_marks_no_saved_message`, `exported_exclusion_marks_only_what_was_written_after_it`, the simulator's
`removal_marks_later_messages_while_two_relays_are_down`, and `tests/reproductions/history/removed_member_is_never_marked_with_two_relays_down`. The expected failure is in `mishaps/wrong_clocks.rs`.
