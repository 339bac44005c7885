# Reports of unreachable relays

## The problem

1.1M sync clients [never finished joining 120 relays](fleet-and-120-relays.md#the-collapse). Each relay made 21,000 writes per second without any message. The suspect was that
every change of a relay's unreachable set was written at once to all its connections.

Counts on one machine confirm that, and show a multiplier that I had missed. Any frame but a heartbeat returns an idle edge connection to six heartbeats at 0.8 s.
So a change cost up to seven writes, and one change in 5 s kept every edge connection active. For 8,600 of them that is 10,700 writes per second before the reports themselves.

## The change

- A shard keeps only the newest list, and each connection the one that it was sent. The list joins the connection's next write. A change that is undone before then costs nothing.
- It causes a write at once only if it newly names the device's other relay, which concerns one connection in as many as there are relays.
- The others wait in a queue, of which a shard writes 16 per tick: 1,280 per second on a four-core relay. A relay that is congested or overloaded writes none. An idle connection has a lease every 8.4 s anyway.
- A report that joins a lease or a heartbeat leaves an idle connection idle, because `Idle` follows it. No frame changed.

At first no report restarted the fast heartbeats. That was a mistake: failures are correlated, and `side_without_a_primary_shares_what_one_member_has_after_links_have_flapped`
then exceeded its 7 s, because a device noticed the loss of all its relays only after the idle interval. I had not run the sync client's tests. The reports that cause a write now restart them,
which bounds reports and heartbeats together to about 5,100 writes per second. **The counts below and the run on 120 relays are of the first version.**

I did not filter the list by the nine candidates of each subscription, as I had planned. With 12 subscriptions and 120 relays, about 60% of the connections would pass that filter.
A device also uses the whole list to choose relays and for lookups.

**A second write to all connections:** when any partition's exclusion from leases ended, every connection got a lease within a second. Now only those do whose last lease had excluded one of their subscriptions.
A new directory is still written to all at once. That follows the operator's commands, and not failures.

Liveness needed no change. The router runs only a shard's cheap inputs, with at most eight writes, so probes wait behind device writes only for the machine's cores and network.

## Counts

| | Before | After |
|---|---|---|
| Virtual clock, 2,000 idle connections, five failures 0.1 s apart: writes | 22,000 | Under 2,500 |
| Leases to an unaffected connection when an exclusion ends | 1 | 0 |
| 24 relays, 3,290 storeless clients, no messages; writes per relay and second without a failure | 33, 36 | 39 to 43 |
| The same while a relay is paused every 4 s for 5 s, in the busiest 15 s | 306, 331 | 217, 209 |

The last two rows are two runs each, at a load average of 60 to 260. Those relays have 290 connections, so the limit on the rate never applies, and the gain is that of the heartbeats alone.
Of the remaining writes, half are reports, a fifth leases, and the rest the failovers of the paused relays' devices. One machine did not reproduce the collapse.

Failover is as fast as before, within the noise. `silent-relay.toml` with storeless clients, both builds at the same time at a load average of 200, had a p99 of 89, 73 and 102 ms in the
window of the failure without the change, and 103, 85 and 84 ms with its final version. With device processes and the first version, three alternating runs had 125, 64 and 64 ms before
and 233, 186 and 78 after, but the later runs were also slower outside the failure. Three simultaneous pairs at a load of 300 had 541, 819 and 1,245 against 397, 1,278 and 1,589.

**It was not enough:** 1.1M clients [still do not join](the-full-fleet.md#120-relays).
