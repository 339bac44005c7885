# Anti-entropy, completeness and gaps in the live stream

## Problem

Three homes must converge within seconds, 150,000 idle inbox topics must cost nothing, and a relay with an old disk must
not claim to be complete. A device must miss nothing between its comparison and its live stream, without comparing again
whenever one of three homes fails.

## Offers in place of partition digests

The starting design compared a digest per partition every second. I rejected that without building it. In a busy
partition two homes almost always differ by the events in flight, so each round would list some 150 topics to find
nothing. And a stand-in's digest never equals a home's, so handover would need a second mechanism.

Instead a relay remembers, per link, which epochs it has not had confirmed, and offers those. A disk can only change
behind a relay's back across a restart, which also ends its links, so a new link starts with a scan of all topics. The
same offers serve as handover, draining and the count of under-replicated partitions. The cost is a scan after every
lost link.

Two corrections followed:

- A pull took two round trips for each epoch. The test in which a stand-in copies 1,000 rotations over 10 ms links ran
  out of its 10 s. Consecutive epochs now share one listing.
- Events in flight still made offers differ, and the whole epoch was then listed, which showed in the holder's profile.
  An offer now says how much of the epoch was confirmed before.

## What seeded faults found

`tests/core/random_faults.rs` kills, pauses, cuts, fills, corrupts and rolls back relays under load, heals, and after
10 s expects every saved event at every home and subscriber. The scripted tests had all passed.

| Seeds | Failure | Cause and fix |
|---|---|---|
| 246, 567, 1471, 2086 | A home never caught up | Only the first waiter requested a missing dependency. Its request failed, and retries kept the list of waiters from ever emptying. Dependencies are now requested again. |
| 2894 | A device missed an event | It compared with a home whose disk had just filled. A home that stops being complete now resyncs its recent comparers. |
| 3088 | Convergence took more than 10 s | A pull waited for a dependency that its peer could not supply, and held up the rest of its page and the relay's completeness. A pull now sets such events aside and continues. |
| 4304, 5130, 6127 | A device missed an event | A stand-in delivered it unsaved, the device connected later, and the edge took the saved copy for a duplicate. See below. |

The seeds stay in the test. Each fix changes the schedule, so they do not all exercise their original path any more.
After the last fix, 8,800 further seeds passed.

## Deduplication hides events

I first believed that subscribing before comparing leaves no gap. It does at one holder, but not behind an edge that
deduplicates: home A pushes an event, a device subscribes and compares with home B, which lacks it, and B's later push
is a duplicate. So the edge remembers who compared with which holder, and passes that holder's duplicates on to those
devices. My first version remembered comparers for 5 s and events for up to 30 s, which was the last failure above. A
comparer now outlasts every event that arrived before it.

## When to resync

Resyncing on every lost link would make most devices compare at the worst moment, when a relay has just failed. A
complete home eventually pushes everything, so the edge resyncs a partition only if no complete home stayed linked
throughout. In the test of a silent home, publishes and deliveries continue with no resync and no duplicate.

## Links under congestion

Links were first closed after 2 s of silence. In a run with 110,428 devices and 24 relays, all devices downloaded their
groups at once, the machines' networks saturated and dropped 5% of packets, and links timed out constantly. Each closure
discarded the answers in flight and resynced devices, and only about a fifth of the fleet had joined after 45 s. I had
tested cuts and pauses, but never a link that is merely slow.

Now a silent link is bypassed after 2 s but closed only after 10 s, so that TCP can recover it with nothing lost. A link
queues at most 2 MiB or one second of answers, down from 16 MiB, which could take longer to send than the query timeout.
A slow page is no longer requested from a second holder. Deterministic tests cover the first two changes; none of the
three has been run on a saturated network.

## A relay that nobody knows

Only the lower ID of a pair dialed, so a new relay with the highest ID that alone had the new directory was never linked.
Letting both sides always dial would replace a fresh link after every healed partition, at the cost of a second scan. The
higher ID now dials once a second, and only relays to which it has had no link under its current directory.

## The systemd unit

`deploy/hoska-relay.service` was run under systemd 252, as process 1 of new namespaces with a minimal root, following
`docs/operations.md`. `systemd-analyze verify` reported nothing. The relay ran as `hoska` without capabilities, linked to
two others, stored a group's events, was restarted after SIGKILL with them, and exited with 0 on `systemctl stop`. Not
checked: starting at boot, host names, and `LimitNOFILE`, which that machine caps at 20,000.
