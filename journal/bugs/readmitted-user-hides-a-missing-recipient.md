# An urgent message appears delivered while a member lacks it

Row N86, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API. After a readmitted user's acknowledgment,
`read` no longer named the member who lacked the message.

**Cause.** `acknowledged_by` had every entitled user and `recipient_count` only the members under the message's key, and
both clients compare the two.

**Fix.** `acknowledged_by` has only those members.

**Rejected and left.** Nobody is told whether a readmitted user has the message.

**Tests.** `status::acknowledgment_of_a_readmitted_user_does_not_count_for_a_recipient`;
`tests/reproductions/clients/readmitted_user_hides_a_missing_recipient`.
