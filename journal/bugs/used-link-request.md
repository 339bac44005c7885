# A second user could link a used link request

Row N118, rank 2. Status: partly fixed.

**Found by** an independent tester (a model) that followed up earlier leads.

**How it showed.** The second link succeeded. The device stayed with the first user, and got the keys of the second user's groups.

**Cause.** `link_device` checked only the caller's own log.

**Fix.** It refuses a device that any of the caller's groups has under another user. That loads each stored group once per link.

A device that gets a second user's link also answers with a `LinkRefusal`, and the linker then revokes it. So it stays in that user's groups only until both have connected. A stolen device can use that notice only to have itself revoked.

A running device now also publishes a claim to the request, and looks up earlier claims before it links. The claim is a log under a key that derives from the link token, so the lookups of revocations find it.
It names the user by a hash, so a sibling or a restored store can repeat the link. Whoever has seen the request can block it with a false claim, but could link the device itself anyway.

**Cost.** A link waits for one lookup, at most 5 s, and writes one more notice.

**A request can name its user.** `hoska init --link --user USER_ID` puts the ID into the request (format 2), and any other user refuses it without a lookup. The device also stores the ID and
rejects another user's link, so a stranger who has seen the request can no longer take the waiting device over.

The name cannot be mandatory: the interface contract has `init --link` without a user, and printed requests of format 1 must stay valid. We also considered deriving the device's keys from the request
and the linking user, so that a device which has accepted one user cannot unwrap another's keys. That changes the device ID at the link, which `GET /v1/me` shows before it, and needs key blinding that our libraries do not offer.

**What remains,** for a request that names no user. Without a relay, or before the first claim is saved, the caller has the same state as for an unused request, and the link succeeds. The device gets the keys until the refusal, which a modified client omits.
Closing that needs an answer from the device before it gets any key, which a link by file does not have. `Engine::link_device`, for programs without relays, neither looks up nor claims.

**Tests.** `link_requests.rs`, `connected_user_refuses_a_link_request_that_a_stranger_has_used`, `link_request_that_another_user_has_used_is_refused` and `device_that_belongs_to_another_user_refuses_a_link_and_is_revoked`. Expected to fail: `link_request_that_a_stranger_has_used_is_refused`.
