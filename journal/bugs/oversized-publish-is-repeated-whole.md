# A publish that was sized for a fast link is repeated whole on a slow one

Row K60, rank 2. Status: the stall is fixed, and a delay remains.

**Found by** the simulator. Seed 2057000006 was 0.7 s late with one fault: a link that falls to 2G just before a burst of messages.
The lateness was small only because the scenario ended the fault. With the fault extended and 160 KB of messages, they were 196 to 240 s late.

**Cause.** A batch kept the size of the window in which it was loaded, up to 512 KB, and a relay answers only whole frames. The publish became overdue,
its hedges shared the uplink with it, each connection was closed as silent before its copy had arrived, and the next one started from the beginning.

**Fix.** `send_batch` splits a batch that exceeds the current window of its path. Each event has a sequence, so the parts keep their position before
later batches. This covers hedges, retries and batches that were loaded and not yet sent.

**Test.** `regressions/publish-is-sized-for-a-faster-link-2057000006`: 7 of 8 seeds are late without the fix, and none with it. A first test in `sync_client`
passed without the fix, because its link serves connections in order instead of sharing the rate.

**Cost.** The receipts of the unsplit request no longer count, because they cover other events.

**Remains.** What the device has written to its socket still crosses the link once. The same scenarios are now 15 to 21 s late, which is less than the
time of that copy. Resetting the connection would discard it, but also the only copy in transit when a link merely stalls.
