# A joiner's reply to an expired thread was never saved

Row N8, rank 1. Status: fixed.

Found by an independent tester (a model) of the relays. Relays had deleted a thread of three messages. A joiner who could read only the third replied to it, and the reply stayed `sealed`.

## Cause

A holder stores a reply only with all its ancestors. The joiner had the second message as `opaque`, which settles without its parent, so it lacked the first. The publisher skipped
the dependencies that it could not load, and asked nobody for them.

## Fix

A dependency that a holder names, that an own batch really has, and that the device lacks is requested like any missing event: from relays, then from members. The member that has it uploads it with its own ancestors.

Letting holders store a message below the horizon without its parent would need no other member. But the receipt would then not cover what an entitled recipient needs, and a holder cannot tell whether the publisher still has the parent.

That left the reply waiting until a member with the top of the thread was connected at the same time. A device now requests the parent of each opaque message at once, without waiting for it.
Relays keep a thread as long as any reply to it, so whoever gets a message gets its thread too. The cost is the download of ciphertext that the user cannot read.
The test is `reply_is_saved_although_no_connected_member_has_the_top_of_its_expired_thread`.

Sparing networks without retention left the bug for threads from before retention was set, and for [stand-ins](reply-waits-without-a-home.md). Every network now pays that cost, and an upgrade that raises the extension level
requests the parents of the stored opaque messages. The tests are `reply_is_saved_although_its_thread_arrived_before_retention_was_set` and `operator/upgraded_joiner_lacks_the_top_of_a_thread`.

## What remains

If the thread has expired before the device's upgrade, or that upgrade was from a store of extension level 4, only members have its top. The reply shows the refusal until one connects, and the homes [deliver it](carried-reply-to-an-expired-message.md) meanwhile.

Test: `reply_of_a_joiner_that_lacks_the_top_of_an_expired_thread_is_saved_and_delivered`.
