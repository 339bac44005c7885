# Scheduling by a path estimator and a work table

## Problem

At `9a82dee`, a transfer stayed on one connection and one holder until a rule proved that they had failed, and any progress
counted as health. With one slow relay and no other fault, 16 of 120 catch-ups were late. A 56/24 kbit/s link took 70 s to
recover from a 2 s burst, and changed its edge every 11 to 14 s meanwhile. Under 5% packet loss, uploads ran at a fifth of plain
TCP's rate, because timeouts repeated publishes into a stalled socket.

One holder's round also allowed sealing. A relay that restarted without a removal made senders use the old key.

## Design

Downloads and publishes each have one work table for the whole device, with one latency estimator, a window for the device and
a window for each path. A plan per topic and class replaces audit rounds and holder preferences. `docs/sync.md` has the rules.

It differs from the starting design in four ways:

- **Timeouts come from the device's estimator, not the path's.** A slow path's own estimate grows until nothing on it is overdue.
  Each path has only a window, from which its goodput follows.
- **A download's hedge asks for a short page**, instead of a budget of 10% of the bytes. Relays that hold every page for 2 s
  would otherwise have the whole catch-up sent twice.
- **A comparison is not hedged; its round yields** to one that is needed on another path. An answer from a path that has
  already confirmed would end no obligation.
- **The edge changes only for live deliveries.** Queries and publishes use whichever connection is better, so they need no swap.

## Gains

The machine had a load average of 50 to 140 on 32 cores throughout. Rows with a virtual clock are exact. The others are single
runs unless they list several, and losses are drawn anew in each.

| Step | Case | Before | After |
|---|---|---|---|
| Two disjoint paths before sealing | Drafts under the old key after a relay restart, or with an omitting edge (`sealing.rs`) | Both tests fail | None |
| | Its cost: the group with a draft, of 120, reference link / 2G | 0.18 / 3.8 s | 0.35 / 4.2 s |
| Downloads in the work table | Late catch-ups with one slow relay | 16 of 120 | 1 of 120 |
| | Catch-up through an edge that ignores, refuses or replays | 5.5 s | 0.5 to 0.7 s |
| A backlog tries every path whose limit is unknown | Late catch-ups with one slow relay | 1 of 120 | 0 of 120 |
| Publishes in the work table | Known failures and regressions that fail, first seed | 34 listed | 16 of 164 |
| Both, before fragments and checkpoints | Live traffic on 56 kbit/s after a burst, maximum | 70 s | 10.5 s; later 9.9, 14.4 and 9.8 s |
| | Download at 800 ms and 5% loss, share of plain TCP's rate | 47% | 102%; later 95, 102 and 117% |
| | Live messages at 1.5 s and 10% loss, maximum to or from a reference link | 17 s | 7.8 s; later 6.5 s |
| | Upload at 800 ms and 5% loss | 19% | 55% |
| | Upload on 2G at 1 s and 5% loss | 39% | 65% |
| Stalls enlarge the window, and are remembered for 16 windows | Upload at 800 ms and 5% loss | 55%, 63% | 71%, 86%, 63%; at `7c1ceb7` 99%, 58%, 56% |
| | The same on 2G | 65%, 54% | 66%, 75% |
| No hedge onto a backed-up connection, timeouts that follow the estimate, and a remote receipt frees the window | Failures of the 164 | 16 | 10 |
| Message pages wait for the confirmation, and the service time is capped | A returning 56 kbit/s device's sends, maximum | 12 to 27 s | 3.4 s; at `7c1ceb7` 11.1, 7.9 and 1.6 s |
| The newest accepted handshake is replaced every 3 s | Reconnection after a captive portal | 21.8 s | 0.5 s; at most about 3 s by its timer |
| Silence after 0.5 s and 4/3 of a round trip instead of three | NAT drop at a 1 s round trip, maximum | 11.5 s | 11.2, 10.3 and 10.3 s |

## Seeds

Late seeds of each kind, under the strict checker. The later rows include the checkpoints and the new membership rules.

| Product | First seeds | Seeds per kind | Ordinary | Relay faults | Overload | Greatest lateness |
|---|---|---|---|---|---|---|
| `8de296b` | 0, 1,000,000,000, 2,000,000,000 | 5,000 | 7 | 8 | 38 | 30.0 s |
| `6d38852` | 3,000,000, 1,003,000,000, 2,003,000,000 | 1,000 | 0 | 2 | 5 | 15.0 s |
| About `99b6387` | 4,000,000, 1,004,000,000, 2,004,100,000 | 1,500 | 1 | 3 | 9 | 6.3 s |
| `7c1ceb7` | 5,000,000, 1,005,000,000, 2,005,100,000 | 1,500 | 1 | 1 | 6 | 5.7 s |

The rates are 0.35%, 0.23%, 0.29% and 0.18%, from small samples; the lateness has clearly fallen. Of the third row's 13, by the faults in force and mostly without a trace:
six have a device on a link of 250 kbit/s or less, with at most 2 s; three have a publish quota; two have a slow relay; and two a
partition. Seeds 2004101163 (a quota) and 2005101054 (a slow relay) have only one fault. Three further seeds violated other promises: 3000362, 4000319 and 2004101302.

## Storms

Old and new alternately, but at a load average of 90 to 190, and with the new binaries built without LTO. Only large differences mean anything.

| Scenario | Measure | `9a82dee` | `6d38852` |
|---|---|---|---|
| `failover-storm` | p99 of send-to-apply | 5.4 s | 1.4 s |
| | Bytes per message beyond its text | 215 | 258 |
| `reconnect-storm` | p99 of the catch-up | 4.2 and 4.6 s | 5.6 and 5.4 s |
| | p99 of the newest message | 3.9 and 4.3 s | 2.2 and 2.1 s |
| `backlog-storm` | p99 of the catch-up | 1.9 and 1.5 s | 2.4 and 4.3 s |
| `join-storm` | p99 of send-to-apply | 0.24 and 0.10 s | 0.36 s |

Catch-ups in a storm were slower in all four pairs. A likely cause is the download window, which starts at 16 KiB instead of 32,
and falls to 8 KiB at a busy relay instead of 12 KiB plus 2 KiB per unfinished round. It needs a repetition on an idle machine.

## What failed

- **Preempting a round at every overdue list** was a livelock when relays held lists for 2 s: the next round's comparison won,
  and its list stalled too. A list now yields after 3 s, and each further round gets twice as long.
- **Fixed deadlines at send time.** A first burst of 100 comparisons on a 2G uplink made all of them overdue, and a stream of hedges
  followed. Deadlines now follow the estimator, and a hedge that loses delays the next.
- **Counting only a query's answer in the window.** Comparisons are bound by the uplink. The group with a draft took 21.9 s on 2G;
  with the query's bytes counted four times 9.6 s; and 4.7 s once other topics get the smallest window meanwhile.
- **Learning the unloaded latency from any request that had little ahead of it.** One 8.8 s sample gave a target of 12 s and a
  window of 200 KB on 2G. It is now the median of three samples at the smallest window, and at most 1 s.
- **Requiring a burst of answers as evidence of a slow relay.** Two staggered publishes never form one, so the window stayed at two
  requests behind commits of 0.7 s.
- **Twice the deviation as the allowance for loss.** Two connections that share a link have different queues, which looked like
  jitter and fed back into the window. The pause of one path beyond its transfer time does not.
- **Freeing the upload window at the second receipt**, and then at the first receipt of another relay. Both tie deliveries to the
  slowest of two holders. The first receipt of any relay is enough, and the second has its own timeout.
- **Moving a partial read to another holder as a list from position 0** cost 6.5 KB per reconnection. The position is a good guess
  there, because the round is repeated anyway.
- **Pausing all lower classes after a refusal** hid `Full` from the operations of messages, which were never sent.
- **Ranking a path at zero goodput after a dropped publish** did not help `dropping-edge-and-a-slow-standby`, and made another case
  late. It was not kept. Probing every publish of 1.5 s, and covering shorter stalls of downloads, showed no measurable gain either.
- **Fragments for short uploads exposed a livelock** in the relay: every resumed upload was charged to the quota that its publish
  waited for.

## Refusals that did not show

- **A paused class retries only its head.** With every relay full and other sends ahead, a send stayed `sealed` without an error
  (2 of 4 runs of the process test), because it was never offered. Pausing each class separately had fixed that only across classes,
  so removing the copied refusal of f4dace9 was wrong. An operation now shows the `Full` or `Overloaded` refusal that pauses its
  class. Offering the waiting batches in turn was rejected without a trial: one window per 2 s pause falls behind a steady sender.
- **`overload.toml` no longer overloaded anything.** The publisher now uses the quotas of both connections. At 6 events/s per relay,
  one run showed 0 refused sends and a maximum latency of 91 ms; another, on a saturated machine, showed 81. At 3 it showed 104
  (2.9 s), and at 2 it showed 261 (6.5 s). The scenario now has 3, which is the earlier 6 per device.
- **Left:** the pause covers the class in all topics, so a group whose holders are full delays groups whose holders are not.

## Misses

- **Size.** The goal was 5,400 lines and 30 time constants. The client has about 9,600 lines and 66, with fragments and the
  checks of the live streams. The scheduler replaced rules one for one in lines: it removed the concepts, but rounds, repairs,
  lookups, history requests, dialing and LAN sync remain.
- **Lossy uploads** reach 56 to 99% of plain TCP's rate, against a target of 80%.
- **A round trip of 1 s** misses the ten seconds after a NAT drop by up to 1 s: detection takes 2.6 s, the handshake 2 s, and a
  comparison, a list and a fetch 3 s more.
- **Five seconds of uptime per minute at that round trip** deliver almost nothing, as before: each period repeats the same chain.
- **Live messages wait behind a backlog on a 56 kbit/s link** with one queue: 4 to 9 s at the median, and
  `slow-link-drafts` still fails its check in every run.
- **A faster third relay is never tried** while the edge and the standby both work slowly.
- **The fallback for sealing** adds 3 s on a side of a partition, which makes about one seed in a thousand late by up to 2 s.
- **Oversized requests do not teach the estimator much.** Two 16 KB events fill any small window, so it grows slowly behind slow commits.
