# Missing events return at 80 per second, and one ancestor at a time

Row N72, rank 2. Status: fixed.

**Found by** independent testers (models) of the device, the clients, the sync client and recorded histories.

**How it showed.** A former courier could not send for 44 s after it joined, and 16 files took 33 s on loopback. An urgent reply under 50 ancestors took 25 s.

**Cause of the rate.** Roots that were due together, beyond the first 512, counted as old orphans, which get 8 requests per poll.

**Fix.** A root that is known to exist, because it has become applicable or a caller reads it, has the due time 0. Each poll takes 512 of those beside the
others, so the limits for orphans are unchanged. The two scripts take 3 and 4 s with their set-up.

**Cause of the chains.** The gate learns one missing generation at a time, with a poll and a round trip each.

**Fix of threads.** When a fetched reply is held and its parent is unknown, the client fetches that at once, with four times as many ancestors as the last
page had. Asking for ancestors from the start would download a known thread for every single missing parent. The urgent reply now passes its script.

**Fix of expired control events.** Their chain runs through keys, which no relay can follow. When one becomes applicable, the device fetches the 512 expired
control events of the nearest epochs with it. The former courier joins in 0.5 s instead of 46 s. Removing deleted events from the digests would not
have helped after a real expiry.

**Cost.** Up to 5,120 requested IDs per second during a return, and up to one page of known ancestors per thread. `Fetch` has a further field.

**Tests.** `secret_is_requested_after_its_waiters_have_expired_and_8000_return_at_once`, `expired_control_events_return_together`,
`thread_above_a_missing_parent_arrives_at_the_rate_of_the_link`. Scripts: `sync/former_courier_joins_slowly_while_caught_up`,
`history/urgent_reply_waits_for_each_ancestor_in_turn`.
