# Review of the delivery deadlines

A reviewer who did not write `crates/hoska-sim/src/check/ten_seconds` compared it with promise 6: "Once all dependencies are
reachable, a connected device applies an event within 10 s. This is a maximum, includes relay failover, and is extended only by
the time the link needs to carry a backlog." [Delivery deadlines](delivery-deadlines.md) has its design.

The method was to read all of it, and to write a scenario for each suspicion. Most stall the recipient in a way that the checker
cannot see, so that only the deadline is measured.

## What holds

- I found no step that restarts an unrelated deadline. One clock per path makes that follow from the structure.
- The delivery of 45.6 s is 35.6 s late with the unrelated steps and 35.5 s late without them.
- An entitled event that is rejected or held stays due, and a missing invitation exempts nothing.
- The two strict rules are right. A client can send its small queries before its uploads, and can use a relay without a quota.

## Defects that were fixed

All three had one cause. The backlog was the sum of all bytes since the start of the delivery, whether or not they ever waited.

| Scenario | Before | After |
|---|---|---|
| Both devices on 50 kbit/s, and 4,000 B every second, so that neither link ever has a queue | Due after 37.6 s | Under 13 s |
| A backlog of 27 s on a link whose rate changes by 2% every 5 s | Each change counted the undelivered bytes again, so a stalled client extended its own deadline | Due after 37 s |
| A flood 2 s after a deadline has passed | The deadline moved by the flood's link time, which understated the lateness | It stays |

In the first, a utilization `u` stretched ten seconds to `10 / (1 - u)`, so the check could not fail on a nearly full link.

| Option | Problem |
|---|---|
| Count only what was waiting at the start | Live events may overtake a backlog, and a flood may arrive during a failover |
| Pause the clock while the link is busy | The same `10 / (1 - u)` |
| **The longest busy period of an ideal queue that starts before the deadline** | Chosen. Two backlogs with a gap between them count as the longer one |

One existing test changed, to be stricter: after a limit of 4 s the deadline is at 13.9 s and not 14 s, because the downlink's
backlog starts when a relay has the events.

| Seeds, on one commit of the product | Late before | Late after |
|---|---|---|
| 1,500 from 2,000,000,000 | 17 | 19 |
| 600 from 1,000,000,000 | 1 | 1 |

The new ones shrink to known classes: 2000000089 to a download behind the recipient's own upload, and 2000000391 to a sender that
stays under one relay's quota. The fixed seeds and the regression scenarios still pass.

## Findings that remain

| Finding | Effect |
|---|---|
| A relay whose commits take over 200 ms is no path. That threshold is not in the promise. | With 250 ms on every relay, no deadline runs until the repair. I tried that, and the stalled recipient was not due at 10 s. One slow relay exempts nothing. A fix needs a time allowance per commit, because a commit blocks queries too. |
| A relay that has refused one connection is no direct path for anyone, connected devices included. | A client that dials too much could exempt itself if every relay has a limit. Found by reading. |
| Any disk limit on a device exempts it, however much space is left. | Random scenarios leave under 100 KB, so it mostly affects written ones. Found by reading. |
| An orphan that the product has expired is exempt for good, if the scenario shortens the lifetime. | This checker would not see an expiry that comes too early. Found by reading. |
| Propagation delay extends nothing. | With 6 s to every relay, the check demands the impossible: one round trip takes longer than the deadline. It follows the promise's words, so written scenarios must keep delays realistic. |
| The backlog times of the links on one path are added, although they overlap. | Errs towards passing, by at most the shorter ones. |

## The benchmark's check

A second review, also by a non-author, compared `crates/hoska-bench/src/check/{deadlines,link_time}.rs` with the same words. The
ideal queue and its busy periods hold. Three exemptions had one defect: they went on after the message was saved, and so reachable.

| Case | Before | After |
|---|---|---|
| The sender saves at 0.05 s and is offline from 1 to 20 s | Due at 30 s | Due at 10 s |
| The same with the downtime of a link with `uptime` | Due at 29 s, and the reported latency omitted the 19 s | Due at 10 s; latency counts them |
| The first of 3,000 drafts is saved at once | Due 10 s after the link time of all drafts | Due 10 s after it was saved |

Nodes now exchange the save times of devices with outages. Those of all devices would be 1.8M entries to each of 424 nodes.

| Finding that remains | Errs towards |
|---|---|
| A sender without an outage keeps the exemption for its whole live backlog | Passing |
| The factor of 1.25 after an outage, and 220 B per message, come from T4 and T8, not from the promise | Passing |
| On a lossy link, the slowest reference backlog gives the rate for all messages. A history of a few messages would mostly measure the handshake. No scenario has one | Passing |
| A busy period includes later messages, so a link that stays above 100% has no deadline until the traffic ends | Passing |
| A message that has left its sender just before a partition gets no link time for the backlog after the heal | Failing |

The first run also showed a defect of the recording. Grants now wait for earlier drafts, and the benchmark looked for a grant's event
only during the call. `partition-heal` therefore reported 42 removal and 192 convergence violations for one legitimate member. The
feed names no authors, so the benchmark now watches `queued_changes` and takes the membership event that the invitations follow.
