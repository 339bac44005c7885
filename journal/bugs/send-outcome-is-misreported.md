# A send is accepted and not sent, or delivered and called "Not sent"

Row N85, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API, and one of the web client. A corrected
composition with a freed key returned 200 and sent nothing. After a lost response the page said "Not sent", and
suppressed the next equal message.

**Cause.** Any part key of an earlier send made a request a repetition. The page treated an unknown outcome as a
refusal, and reused its key for any equal content.

**Fix.** Only the key itself makes a repetition, and a key whose other parts exist is refused. Each press of Send has
its own key, and the page repeats that request until the device answers; meanwhile it says "Not confirmed". Forms say
that a request without an answer may have taken effect.

**Rejected and left.** Returning the text to the composer after a lost response invites a second send under a new key.

**Cost.** Later sends of that conversation wait behind an unanswered one.

**Tests.** `compositions::key_whose_first_message_was_cancelled_is_not_a_repetition`, "a lost response neither denies a
send nor hides the next"; `tests/reproductions/clients/composition_with_a_freed_key_*`, `tests/reproductions/web/lost_response_*`.
