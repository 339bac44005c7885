# Why joins are slower than at `9a82dee`

## Problem

`join-storm` took 38 s against 25 s, and the joining before `backlog-storm` 18 s against 8 s ([storm-comparison.md](storm-comparison.md)).
An early build of the new transfers had also lost deliveries in `failover-storm`. **The joins are not fixed.** This entry records the causes.

## Method

A temporary log of every frame, in `quick` builds on a shared machine at a load average of 30 to 130, one run per variant. The final comparison
alternated release builds three times on an idle machine.

## Causes

| Cause | Evidence | State |
|---|---|---|
| Trials of a third relay passed at congested relays. Their query was a comparison, which bypasses the queue of pages. | 1,935 subscribed connections for 550 devices, instead of 1,100 | Fixed: the query is an empty `Fetch` |
| A fetch whose events had arrived meanwhile was queued again without IDs. Its answer counted as invalid, so it tried every path. | 2,474 of 4,557 fetches | Fixed in `22e5478` |
| Links and grants send more notices | `join-storm` publishes 6.5 MB, which become 31 to 36 MB between relays. At `9a82dee` the relays store 1.8 MB in all. In `backlog-storm` a creator sends three notices per member. | Left |
| A relay's queue holds the fragment window at its minimum | 12,000 of 13,700 requests in `backlog-storm` are for 4 KiB. Its uplinks are limited by packets. | Left |
| Held events ask the members while a create event is slow | 130 to 280 uploads of long events in the slower runs, against 34 | Left; the reason for the variation is unknown |

The create events themselves need 84 MB of the 126 MB that `9a82dee` sends. Repeated fragments add only 5 MB.

## Variants

| Variant | `join-storm` | Its subscribed connections | Its uplinks | Joining before `backlog-storm` |
|---|---|---|---|---|
| `b2dd1c4` | 39.1 s | 1,935 | About 210 MB | 17.8 s |
| The two fixes | 39.0 s | 1,124 | 192 MB | 16.8 s |
| The same, with a minimum fragment window of 16 KiB | | | | 14.4 s |
| The two fixes, with the later changes to rounds and checkpoints | 41.3 s | 1,146 | 212 MB | |
| About the same code on the idle machine | 53.4, 41.8, 51.2 s | | 269, 213, 257 MB | 15.9, 16.4, 18.3 s |

The trial's query by itself, with both builds running at the same time on the shared machine:

| `join-storm`, two runs | A comparison | An empty `Fetch` |
|---|---|---|
| All devices joined, s | 45.7, 41.8 | 34.3, 35.2 |
| Uplinks, MB | 251, 217 | 195, 188 |

I expected the listeners to be the main cause, but they explain only about half of that gap to `9a82dee`. The larger minimum window was not
kept: it would double the queue before a live message on 56 kbit/s, for a gain near the noise.

The idle machine's runs are slower than the shared machine's, and slower than the 31 to 47 s of `85bcf72`. None of them was traced, so the reason is
unknown. They share the machine with six other scenarios. One run with the old trials, at a load average of 300, sent 448 MB.

## Failover

No delivery was missing in three runs on the idle machine, or in one on the shared one. `9a82dee` lost deliveries in one of its three runs.
The late ones were 0, 5,859 and 387, so three runs cannot rank the builds.

## CPU per delivery

A profile of 60 devices during `failover-storm` is flat. By symbol name: kernel 20%, SQLite 14%, allocation and copying 13%, signatures 10%, ordered
maps 8%, the sync client 7%. No function of the project reaches 0.5%. `9a82dee` was not profiled, so the increase of 6 to 31% is not attributed.

## What to try next

1. Send one notice per sibling and link, instead of one each for the log, the secrets and the labels, and drop queued ones that a later link supersedes.
2. Push each event from one home. Pushes are 18 MB of `join-storm`.
3. Let a relay state how long a fragment has waited there, so that the window covers only the device's own link.
