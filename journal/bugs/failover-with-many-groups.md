# A failover with many groups on 2G takes over ten seconds

Row N79, rank 2. Status: fixed.

**Found by** independent testers (models) of the sync client.

**How it showed.** With 1,000 to 2,500 groups, the loss of the edge delayed messages by 10 to 29 s. Once sealing needed recent rounds, a silent edge
also delayed a send by 17 s with 400 groups.

**Cause.** A change of role sent every subscription again, at 38 bytes per group and outside every window: to the new edge, to the demoted one and
to the replacement. The rounds that a draft waits for shared that uplink.

**Failed attempt.** Sending the drafts' subscriptions and comparisons first gave 8 s on the virtual clock, and still 16 s on real processes.

**Fix.** `SetMode` changes the role in two bytes; a relay limits it to `max_subscriptions` changes per second and connection. A new standby subscribes to 32
topics at once, and to each further one with its first comparison, which has a window. The edge still subscribes at once, so that live events never wait for a window.

| Real processes on 2G | Before | After |
|---|---|---|
| Killed edge, 2,500 groups, incoming and outgoing | 23 to 29 s, 18 s | 1.5 s, 3.4 s |
| Paused edge, 400 groups, outgoing | 17 s | 5.3 s |

**Remains.** After the loss of both connections, 2,500 subscriptions still take 15 s of a 2G uplink. The expected failure is
`reconnection_with_2500_groups_on_2g_delivers_within_the_promise`.

**Tests.** `failover_with_2500_groups_on_2g_delivers_in_both_directions`, and `silent_edge_delays_a_draft_by_seconds_with_many_groups_on_2g`, whose bound fell from 8 to 5 s.
Scripts: `sync/failover_with_many_groups_on_2g_is_late`, `sync/silent_edge_delays_sealing_with_many_groups_on_2g`.
