# A pending device creates a second direct conversation

Row N65, rank 3. Status: fixed.

**Found by** an independent tester (a model) of membership.

**Cause.** The search covered only groups in which the device is live.

**Fix.** It covers pending ones too.

**Cost.** None.

**Tests.** `pending_device_reuses_the_direct_conversation_that_it_lists`.
