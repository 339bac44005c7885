# Missing events return at 80 per second, and one ancestor at a time

Row N72, rank 2. Status: partly fixed.

**Found by** independent testers (models) of the device, the clients, the sync client and recorded histories.

**How it showed.** A former courier could not send for 44 s after it joined, and 16 files took 33 s on loopback. An urgent reply under 50 ancestors took 25 s.

**Cause of the rate.** Roots that were due together, beyond the first 512, counted as old orphans, which get 8 requests per poll.

**Fix.** A root that is known to exist, because it has become applicable or a caller reads it, has the due time 0. Each poll takes 512 of those beside the
others, so the limits for orphans are unchanged. The two scripts take 3 and 4 s with their set-up.

**What remains.** A chain is still discovered one generation at a time, with a poll and a round trip each: a long thread, or the 300 control events of a
group whose carried copy was deleted (46 s). The fix is a `Fetch` that returns ancestors, which changes the protocol. It was not attempted.

**Cost.** Up to 5,120 requested IDs per second during such a return.

**Tests.** `secret_is_requested_after_its_waiters_have_expired_and_8000_return_at_once`. Expected failures:
`repro/sync/former_courier_joins_slowly_while_caught_up`, `repro/history/urgent_reply_waits_for_each_ancestor_in_turn`.
