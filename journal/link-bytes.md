# Bytes per message under churn and in a partition

## Problem

T8 allows 220 B per message beyond its text and parent. A hot group has 180 to 195 B, `t8-churn.toml` 383 B and `partition-heal.toml` 652 B.

## Method

A temporary patch logged every frame that a device decoded, and a script expanded the envelopes and summed by kind. TLS is estimated
as 22 B per read. One run each at `6391715`, with `--profile quick`, on a shared 32-core VM at a load of 60 to 110.

| Bytes per applied message | `t8-churn` | With 0.3 device changes/s | `partition-heal` |
|---|---|---|---|
| The message and its frame | 145 | 144 | 142 |
| Control events, once | 160 | 360 | 111 |
| TLS records | 33 | 34 | 63 |
| `Announce` | 22 | 25 | 28 |
| `Receipt` | 16 | 21 | 3 |
| `Checkpoint` | 0 | 0 | 85 |
| Answers to `Compare` and `List` | 3 | 3 | 116 |
| Events received twice | 0 | 2 | 55 |
| `Broadcast` | 0 | 0 | 29 |
| Others, and the error of the estimate | 4 | 12 | 20 |
| Reported | 383 | 601 | 652 |

## The floor under churn

- A message has a nonce (24 B), a tag (16), a signature (64), its author's previous message (32), and about 9 B of fields and framing.
- A key event has a header (225 B), a body with one held key (132), a length, a signature and a tag (84), and the device's own wrap (36).
  That is 477 B, and 470 were measured after front coding. Other devices' wraps are not sent.
- A membership event has 274 B before its contact or cutoff, and 361 B on average.

A change is one key and, with the cutoffs of removals, 1.7 membership events: 1,080 B. `t8-churn` has eight messages per change, which
makes 136 B per message, and its joiners read 24 B per message of control history. So the events alone take 305 B with a free transport,
and no change of the wire protocol reaches 220 B. Only shorter event formats or fewer changes do.

Beside the 195 B of a hot group, the budget leaves 25 B, or one change in about 43 messages. The same scenario with 80 messages per change
had 209 B, at a load of 250 that puts more frames in each TLS record.

The one avoidable part was the [keys for strangers' revocations](stranger-revocations.md): 601 B became 532 B.

## The waste in a partition

The floor is 253 B for the events, and about 300 B with the transport of a hot group. The other 350 B are waste, and **none of it is removed here**.

| Waste | Evidence | Remedy |
|---|---|---|
| Rounds that find nothing | 123,439 comparisons, 64 per device and topic. About 85% begin with `Equal`, and 44% fall in the partition's first 14 s. | Fewer repetitions while a topic has no two complete paths |
| Repeated checkpoints, 43 B | An edge names the versions again at each comparison: 47,788 of 93,580 frames repeat one on their connection. | Omit an unchanged list until the subscription is skipped or renewed |
| Relay IDs, about 130 B | 32 B for each holder in `Checkpoint` and `Answer` | An index into the directory |
| The control history again, 44 B | Members upload it to empty stand-ins, which push all of it as new to every subscriber. Pages repeat it too. | Announce what a stand-in gets from an upload |
| Requests on every connection, 20 B | 32 distinct requests made 17,544 frames, of which 12,154 were a device's second or later copy. | Broadcast to the edge alone |

The rows overlap, since fewer rounds also mean fewer checkpoints and IDs. The missed messages themselves are fetched once, with 8% duplicates.
A later run, at a load of 250, had 791 B and is void: 7,838 deliveries were late.
