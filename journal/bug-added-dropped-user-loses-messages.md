# Adding a dropped user forfeits its missed messages

Row N115, rank 1. Status: partly fixed.

**Found by** an independent tester (a model) of the leads. `group add` succeeded without the five missed messages, and `readmit` was then refused.

**Cause.** A grant does not restore a user whose void grant may be backdated, or whose removal may be genuine. But it ended the dropped state, which a readmission needs.

**Fix.** Such a grant is refused, and the error names both ways on: readmit the user, or remove it first.

**Other options and wrong guesses.** Always restoring would give the accomplice of a removed admin the history since that removal, whenever someone later adds it in good faith.

**Cost.** One more command for the admin. Open: a user whose grant a void removal or leave has ended cannot be removed again, so its addition is not refused and can omit the missed messages.

**Tests.** `addition_that_would_forfeit_…`; the script `followup/added_dropped_user_loses_missed_messages`. One test that added such a user now expects the refusal, removes it and adds it, and keeps its assertion.
