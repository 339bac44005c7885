# A deadline for every delivery

## Problem

The simulator's check of promise 6 passed a delivery of 45.6 s. It had one clock for the whole world, which every step but a
send or a wait restarted, and it ran only at the end of a wait and once inside it. Its exemptions described the product: a
backlog on any device of a side stopped the clock for the others, a slow edge counted as the sender's link, and a topic
without a working home was due only from what relays already stored. It reported 3 to 6 late seeds in 120,000.

## Options

1. **Keep one clock per side, and filter the steps that restart it.** Rejected without a trial: whether a step matters
   depends on the event and the recipient, so the filter would be a second list of special cases.
2. **One clock per delivery, restarted by any fault on a relay that it uses.** Rejected: that reads the product's
   choice of route, and gives each failover ten new seconds although the promise includes failover.
3. **One clock per physical path (chosen).** A delivery is late once any path has offered it for ten seconds plus that
   path's backlog time. No rule decides which fault affects which delivery: a fault interrupts some paths and leaves the others.
   Slow edges, full homes and quotas need no exemption, because they are only worse paths.

The backlog time is computed from rates and event sizes. The measured busy time of a link was the alternative, but a
client that sends everything twice would then extend its own deadline. The times of the links on one path are added, although
they partly overlap, and events sent later count too, because live events may overtake a backlog. Both err towards passing.
So does the 100 ms between updates.

The recipient's uplink is not on the path. Its queries cross it, but they are small, and a client can send them first.

Two exemptions of the old check were dropped as limits of the product: a member that holds a message as opaque is now a source,
and an event on one relay is due even if it is not saved. `docs/testing.md` lists those that remain.

## Wrong guesses

- I expected several percent of all seeds to fail. It is 0.35%, nearly all with a rate limit: random scenarios rarely leave a
  delivery pending for ten seconds. The stored regression scenarios are the denser test, where 15 are late.
- The first version started a message's clock at the send call for any device that applied it at the instant of sealing. A
  fork seals its drafts when it exports them, so the importer looked like the sender, 10 s or more before it had the event.
  That caused 6 of the first 21 late seeds. The first fix missed a fork that seals its original's draft (seed 1216).
- The test that a delivery limited only by its link passes first used a live burst of 18 s on a 50 kbit/s downlink. It failed
  because the product is 15 s late there: it downloads events on both connections. That is now a known failure.

## Seed 1344134

It was an error of the old check. A send at 13.712 s rotated the key and so admitted device 6. A send did not restart
the clock, so the check demanded the group's older messages there 0.25 s later. The deadline now starts when the device becomes
live. The scenario passes and is a regression test.

## Starting figure

Product at `8de296b`, `hoska-sim run --first N --count 5000`. No seed violated another promise.

| Seeds | Late seeds | Under 1 s | 1 to 5 s | 5 to 20 s | Over 20 s | With one fault in force |
|---|---|---|---|---|---|---|
| 0 to 4,999 | 7 | 1 | 2 | 4 | 0 | 1 |
| 1,000,000,000 to 1,000,004,999 | 8 | 1 | 5 | 2 | 0 | 1 |
| 2,000,000,000 to 2,000,004,999 | 38 | 8 | 21 | 8 | 1 | 5 |

The first run reported 8 seeds. The table omits 1216, the checker error above, which was fixed after the run.

All 53 were shrunk. The classes are model-labelled from the remaining steps; most were not diagnosed in the frames.

| Seeds | What remains after shrinking | Example in `known-failures` |
|---|---|---|
| 17 | A recipient on 2G uploads a flood, and its own downloads wait for that | `download-behind-an-upload-1000000579` |
| 13 | A sender on 2G takes over 10 s more than its uplink needs | `upload-on-2g-2000002315` |
| 13 | A sender stays under a publish quota while another relay has a larger one or none, or does not use all of it | `quota-of-one-relay-2000000606` |
| 6 | A flood passes through a relay with a narrow link while another path has capacity | `upload-through-two-slow-relays-2000001154` |
| 2 | A download on 2G, beside a slow or replaying relay | None; seeds 2000001619 and 2000003453 |
| 2 | One relay is dead, one is full and one discards; the working relay is used too late | `dead-full-and-discarding-relays-4633` |

Most of the first three classes shrink to a flood and one rate limit.

300 ordinary seeds on 12 jobs took 6.6 s with the old check and 7.1 s with the new one, in one run each on a shared machine.

## Tests that were late

These moved from `regressions` to `known-failures`, because they are late with at least one of eight consecutive seeds:

- `both-fetches-of-an-omission-fail`
- `catch-up-behind-an-outdated-upload-window`
- `cut-stand-in-saves-with-a-discarding-home`
- `duplicate-fetches-on-2g-2004000507`
- `edge-reaches-only-the-discarding-home`
- `full-homes-cannot-copy-from-a-stand-in`
- `member-carries-an-event-from-a-cut-home`
- `seed-1002003447`
- `seed-1084335`
- `seed-2001002533`
- `seed-853990`
- `seed-892044`
- `stalled-catch-up-of-a-sender-1153116`
- `unsaved-batches-with-different-receipts`
- `uplink-that-slows-while-a-query-waits`

Two named tests in `overload` keep their own assertions but allow late deliveries, and their scenarios are known failures:
`uplink_that_slows_to_2g_is_not_filled_with_retries` (two of its four cases) and
`query_that_waits_behind_the_longest_message_on_2g_causes_no_failover`. None of the 140 fixed seeds is late.
