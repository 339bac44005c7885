# Other members' key requests filled a narrow link

Rank 2. Status: fixed.

**Found by** the simulator: `late-key-on-a-narrow-link` was late with 9 of 80 seeds, and an unrelated change made one of them a stored seed.

**Cause.** Four devices asked every 0.6 s for the secret of a corrupted key event. A device on 30 kbit/s got each request from its edge and from its standby, together 4.7 KB/s, so
its answers queued for five seconds.

**Fix.** A relay passes at most two broadcasts per second and topic to auditors, which is more than one requester sends. Then 0 of 80 seeds were late.

**Cost.** If an edge drops broadcasts while several devices ask at once, a member hears each request less often. Enough requesters can still fill a link through the edge.

**Test.** That regression scenario.
