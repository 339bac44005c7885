# "Do not add" removes a member

Row N88, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. "Do not add" beside the queued promotion of a member removed
him, and so did Discard of a failed addition after another admin had added the user.

**Cause.** The only route that cancelled an addition was the one that removes a member.

**Fix.** `DELETE /v1/groups/{id}/queued-changes/{user}`, `Engine::cancel_addition` and `group cancel-addition` only edit
the queue. If the addition was sealed first, the result is `not_found`, and the page says so.

**Rejected and left.** Hiding the button for current members leaves the race: the addition can be sealed between the
rendering and the click.

**Tests.** "cancelling a queued promotion keeps the member" in `administration.test.js`;
`tests/reproductions/web/do_not_add_removes_a_member`.
