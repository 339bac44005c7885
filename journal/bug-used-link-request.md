# A second user could link a used link request

Row N118, rank 2. Status: partly fixed.

**Found by** an independent tester (a model) that followed up earlier leads.

**How it showed.** The second link succeeded. The device stayed with the first user, and got the keys of the second user's groups.

**Cause.** `link_device` checked only the caller's own log.

**Fix.** It refuses a device that any of the caller's groups has under another user. That loads each stored group once per link.

A device that gets a second user's link also answers with a `LinkRefusal`, and the linker then revokes it. So it stays in that user's groups only until both have connected. A stolen device can use that notice only to have itself revoked.

**What remains.** If the two users share no group, or the first link has not arrived, the caller has the same state as for an unused request, and the link
succeeds. The device gets the keys until the refusal, which a modified client omits. Closing that needs an answer from the device before it gets any key, which a link by file does not have. Refusing a device whose inbox at relays is not empty would
also refuse a link that a sibling or a restored store repeats, and anyone who has seen the request could block it. The device's holder has asked for these keys by showing the request to the second user.

**Test.** `link_request_that_another_user_has_used_is_refused` and `device_that_belongs_to_another_user_refuses_a_link_and_is_revoked`. Expected to fail: `link_request_that_a_stranger_has_used_is_refused`.
