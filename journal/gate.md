# The dependency gate

One late key can release thousands of events, millions may be held, and the process can die at any point.

## What other systems do

From their source; only topo and p2panda were run, before this project started.

| System | Held set | Lesson |
|---|---|---|
| topo | Counter and edge tables, a commit per statement | 1,862 events/s. A kill between a key and its dependents strands about half of them. Clean-up scans make one release take 1,428 ms with 1M orphans. |
| p2panda | Pending and ready tables, recursive release | 2,351 events/s. A chain of 10,000 overflows the stack. |
| Automerge | A queue in memory, indexed again on each call | Missing dependencies are reported by their roots. |
| Matrix | A staging table, retried by key | The key can arrive between a failed decryption and the write that holds the event. |

## One condition per event

The usual design has a row per edge and a counter per event. Here an event waits for only the first thing that it lacks,
and is checked again when that arrives, as a SAT solver watches one literal. A message has at most two dependencies, so
it is held at most three times (key, secret, parent), and the common case is one row and no counter update. The cost is
that a held event's second missing dependency is not requested until the first arrives. Sync does not rely on those
requests, so this was accepted.

A condition is an ID and a facet. Facet 0 is "that event has an outcome"; the device uses others for "a candidate for
that key has arrived". So waiting for a secret is the same mechanism as waiting for an event, in the same transaction as
the failed lookup, and the Matrix race cannot occur.

Satisfying a condition is one `UPDATE`, whatever the number of waiters, and commits with the event that caused it. That
row is the ready queue, which is why a cascade resumes after a crash with no new input. A wrong key candidate makes the
released events wait for the same condition again, which would loop for ever if they rejoined the satisfied row, so the
update also clears the row's ID.

`take_released` deletes what it returns. A caller that dropped a candidate would lose an event, so `commit` fails unless
every candidate was held or settled.

## Tables

| Option | Why not, or why |
|---|---|
| One `events` table with a state column, and a separate feed | An in-order event writes three B-trees, and release rewrites the row anyway. |
| Held events clustered by condition (`WITHOUT ROWID`) | Release would be a range delete, but interior pages hold whole rows: at 500 B the fan-out is about 7, and 2M orphans give depth 8. Reasoned, not measured. |
| **The feed entry is the event's row; held events have their own table** | Chosen. An in-order event costs one append and one index insert, and touches neither held table nor the counters. Release first moved the payload, which was the main cost of a storm; now the feed entry refers to it (`store-tuning.md`). Without payloads, held rows are small enough to be clustered by condition. |

## Orphans

Requests are scheduled per root on a clock that advances only while the device is connected. The first plan, one index
ordered by due time, fails with 2M orphans: a new root queues behind all of them, for over half an hour at 1,000
requests a second. Newest first fails too, because each old root that gets a turn then produces a dozen quick retries
that compete with the new one. So a poll takes the roots that became due since the previous poll (at most 512) and only
8 from the backlog. With 20,000 old roots, a test shows a new one requested on schedule.

Eight was still too many. Each starts a series of about 19 requests, so the rate settled at 1,490 IDs a second. With 300,000
roots in a real group, every other member received 35 to 80 KB/s of them. A poll now takes only as many from the backlog as
bring it to eight in all, and at least one, which settles at 203 a second, and 11 KB/s in that group.

With 2M orphans imported into its only group, a device applied live messages in 14 to 17 ms at the median, against 14 to 16 ms
for a member without orphans. In the first 20 s after the import, the slowest took 2.2 s against 0.6 s. The device offers
imported orphans to the relays, which may have their keys: 2.5 MB/s until it has tried them all. These are development builds
on a busy machine.

An expired event keeps its row without its payload. It stays in the digests, so sync does not download it again, and when
its condition is satisfied it becomes a root itself and is fetched. Imported events are pinned: relays store only what
is closed under dependencies, so an imported orphan may well be the only copy.

Freed pages are reused by later events; the file itself does not shrink.
