# A joiner that connects briefly cannot save a reply to a deep thread that has expired

Rank 2. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** With retention, a joiner gets a reply at depth 120 of an earlier thread, and disconnects 3 s later. After the thread has expired, it replies while no earlier member is connected. The reply stays `sealed`, with "relay lacks 1 dependencies of the event".

**Cause.** `request_opaque_parent` requests one ancestor at a time, which gives ten per second on loopback. The rest of the thread expires before the next connection.

**Runs.** 2 of 2 fail, and the control passes. `cee197a` fails too, so this is no regression. `f0017b5` was not run.

Expected failure: `operator/short_connection_misses_the_top_of_a_thread`.
