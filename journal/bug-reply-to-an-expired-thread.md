# A joiner's reply to an expired thread was never saved

Row N8, rank 1. Status: fixed.

Found by an independent tester (a model) of the relays. Relays had deleted a thread of three messages. A joiner who could read only the third replied to it, and the reply stayed `sealed`.

## Cause

A holder stores a reply only with all its ancestors. The joiner had the second message as `opaque`, which settles without its parent, so it lacked the first. The publisher skipped
the dependencies that it could not load, and asked nobody for them.

## Fix

A dependency that a holder names, that an own batch really has, and that the device lacks is requested like any missing event: from relays, then from members. The member that has it uploads it with its own ancestors.

Letting holders store a message below the horizon without its parent would need no other member. But the receipt would then not cover what an entitled recipient needs, and a holder cannot tell whether the publisher still has the parent.

## What remains

The reply waits, with the refusal shown, until a member that has the top of the thread is connected at the same time. If no such member is left, it is never saved. The homes [deliver it](bug-carried-reply-to-an-expired-message.md) meanwhile.
The expected failure is `reply_is_saved_although_no_connected_member_has_the_top_of_its_expired_thread`.

Test: `reply_of_a_joiner_that_lacks_the_top_of_an_expired_thread_is_saved_and_delivered`.
