# Any member could make a device show `removed`

New in this round, rank 1, and caused by [the fix of N59 to N61](former-member-has-the-wrong-state.md). Status: fixed.

**Found by** a review (a model) of that fix.

**How it showed.** One false `Removal` notice failed the recipient's drafts, and let its user delete a conversation in which it was still a member. That
conversation then stayed hidden, because only a new grant showed it again.

**Cause.** The report of any live device had every effect of an applied removal.

**Fix.** A report gives its sender no power that it lacked.

- `removed` needs the word of an admin who could remove the user in the recipient's view, or of a sibling. Any other member's report only blocks sealing, like a drop notice.
  The exception is a device that the group has never admitted, which has nothing to lose (N61).
- A device that is live in its own view must leave before a deletion. That is harmless if the report is true, and makes it true otherwise.
- When a report ends, its failed drafts are queued again and a deleted conversation is shown again.

**Rejected.** Letting drafts wait after every report brings back N60, in which a removed user's sends stay queued for good.

**Cost.** A removed user that was dropped first shows `dropped` until an admin that it knows has connected.

**Tests.** `false_removal_report_of_a_member_fails_no_draft`, `reported_removal_of_a_live_device_allows_deletion_only_after_a_leave` and
`drafts_that_a_false_report_of_an_admin_has_failed_are_sent_after_its_removal` in `mishaps/notices.rs`.
