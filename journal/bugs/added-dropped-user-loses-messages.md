# Adding a dropped user forfeits its missed messages

Row N115, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the leads. `group add` succeeded without the five missed messages, and `readmit` was then refused.

**Cause.** A grant does not restore a user whose void grant may be backdated, or whose removal may be genuine. But it ended the dropped state, which a readmission needs.

**Fix.** Such a grant is refused, and the error names both ways on: readmit the user, or remove it first.

**Other options and wrong guesses.** Always restoring would give the accomplice of a removed admin the history since that removal, whenever someone later adds it in good faith.

**Cost.** One more command for the admin.

**After a void removal or leave.** If an admin has rejected the removal that dropped a user, the addition restores the absence. If that removal or leave is still undecided, it may be genuine, and the user cannot be removed again. I refused that addition too, which failed
`addition_restores_no_absence_after_…`: the only way back in was then a readmission, which gives a really removed user everything since. So it is added without the absence.

That absence was then lost, because a member is not dropped. It is now derived from the events (`Group::list_absences`): a removal or leave that is void, and that no restoration covers. If a later decision rejects it, a synced admin
restores the absence by itself, so the order of the addition and the decision no longer matters. If the decision accepts it, there is no absence. If it stays undecided, as after a genuine leave that a stale revocation voids, `readmit`
accepts the member. A later valid removal ends the earlier grants too, so no restoration spans one. The automatic case needs a removal that was undecided in the grant's past, so an upgrade restores nothing that an admin had left out on purpose.

A holder that had answered with only a control key also ignored the request for the secret for ten minutes. A restoration now clears that user's answers.

**Tests.** `mishaps/absences.rs`, `addition_that_would_forfeit_…` and `addition_of_a_user_whom_…`; the script `followup/added_dropped_user_loses_missed_messages`. One test that added such a user now expects the refusal, removes it and adds it, and keeps its assertion.
