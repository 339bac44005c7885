# A device never connects if the name lookup and the handshake take over six seconds

Row N69, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the sync client.

**How it showed.** With a silent first name server and a round trip of 0.6 s, other programs connected in 6.5 s, and a send
was still `queued` after 90 s.

**Cause.** An attempt that nothing has accepted is abandoned after 6 s. It included the lookup, whose answer was dropped with
it, so every attempt started from nothing.

**Options.** A longer timeout only moves the limit to two silent servers, and slows the recovery from a dead link. Starting the
timer after the lookup needs a new phase in the client and the simulator, and still adds 5 s to each failover that dials.

**Fix.** `hoska-wire/src/resolver.rs` keeps each host's latest answer. A lookup runs to its end whether or not its attempt still
exists. An attempt uses the previous answer at once and refreshes it, with one lookup per host at a time. A failed lookup keeps the
old answer. Relays and LAN peers are dialed through the same function, so they have the fix too.

**Cost.** After a host has changed its address, one attempt goes to the old one, and takes up to 6 s while the device dials other
relays. Keys are pinned, so the old address learns nothing but the attempt.

**What remains.** The first lookup of a process still takes its time, and a link whose round trip alone exceeds 6 s never connects.

**Tests.** `answer_to_an_abandoned_attempt_serves_later_ones_until_it_is_replaced`, and
`tests/reproductions/sync/device_never_connects_with_a_slow_name_lookup`.
