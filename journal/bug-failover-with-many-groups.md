# A failover with many groups on 2G takes over ten seconds

Row N79, rank 2. Status: tried.

**Found by** independent testers (models) of the sync client.

**How it showed.** With 1,000 to 2,500 groups, the loss of the edge delays messages by 10 to 29 s. Since sealing needs recent rounds, a silent edge
also delays a send by 16 s with 400 groups; that took 0.8 s before.

**Cause.** A change of role sends every subscription again, at 38 bytes per group and outside every window. The replacement's handshake and
subscriptions share that uplink.

**Attempt.** The subscriptions and comparisons that drafts wait for now go first. On the virtual clock, 400 groups take less than 8 s
(`silent_edge_delays_a_draft_by_seconds_with_many_groups_on_2g`), but real processes still take 16 s; the difference was not traced.
A frame that changes the mode of all subscriptions, and a window for subscriptions, were not attempted.

**Tests.** Expected failures: `repro/sync/failover_with_many_groups_on_2g_is_late`, `repro/sync/silent_edge_delays_sealing_with_many_groups_on_2g`.
