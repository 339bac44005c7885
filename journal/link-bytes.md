# Bytes per message under churn and in a partition

## Problem

T8 allows 220 B per message beyond its text and parent. A hot group has 180 to 195 B, `t8-churn.toml` 383 B and `partition-heal.toml` had 652 B.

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

The floor is 253 B for the events, and about 300 B with the transport of a hot group. The other 350 B were waste. The remedies below are the first guesses; the next section has what was done.

| Waste | Evidence | Remedy |
|---|---|---|
| Rounds that find nothing | 123,439 comparisons, 64 per device and topic. About 85% begin with `Equal`, and 44% fall in the partition's first 14 s. | Fewer repetitions while a topic has no two complete paths |
| Repeated checkpoints, 43 B | An edge names the versions again at each comparison: 47,788 of 93,580 frames repeat one on their connection. | Omit an unchanged list until the subscription is skipped or renewed |
| Relay IDs, about 130 B | 32 B for each holder in `Checkpoint` and `Answer` | An index into the directory |
| The control history again, 44 B | Members upload it to empty stand-ins, which push all of it as new to every subscriber. Pages repeat it too. | Announce what a stand-in gets from an upload |
| Requests on every connection, 20 B | 32 distinct requests made 17,544 frames, of which 12,154 were a device's second or later copy. | Broadcast to the edge alone |

The rows overlap, since fewer rounds also mean fewer checkpoints and IDs. The missed messages themselves are fetched once, with 8% duplicates.
A later run, at a load of 250, had 791 B and is void: 7,838 deliveries were late.

## Removing the waste

The same kind of patch logged each frame, each arrival and the cause of each round. Every figure is one run of `partition-heal.toml`
with `--profile quick`, in bytes per applied message. Load changes them: the first run was saturated, had 4,130 late deliveries
and is void. Its 908 B include 273 B of broadcasts by waiting devices, so only its other rows are used.

| Frames | `d595d85`, void | Shorter IDs | Also steps 2 and 3 |
|---|---|---|---|
| Answers to `Compare` | 79 | 36 | 36 |
| Answers to `List` | 40 | 33 | 34 |
| `Checkpoint` with a new version | 30 | 11 | 11 |
| `Checkpoint` without one | 33 | 11 | 1 |
| Control events delivered twice | 39 | 38 | Under 2 |
| Reported | 908 | 513 | 463 |

| Step | Its own gain |
|---|---|
| 1. `Answer` omits the holder that the query has named, `Refused` names no relay, and `Checkpoint` has 8-byte prefixes | About 100 B: 31 B in each of 150,000 answers, and 41 B of checkpoints |
| 2. A stand-in does not push the dependencies that it copies from a home | 37 B. It fetched the chain of keys by ID, and pushed each one. |
| 3. `Compare` carries the newest known version, and the edge does not repeat that checkpoint | 10 B, and the TLS records of 32,000 frames. A comparison is 1 B longer. |
| 4. The ledger does not report the loss of an unreachable holder again when its link closes | By estimate 15 B, from 8,300 rounds. It was not measured alone. |

With all four steps, and with other changes to lists and fetches that landed meanwhile, two runs had **440 and 441 B** at a load of 50 to 70.
The last clean run before the steps had 593 B. The slowest deliveries took 8.0 and 4.7 s, against 4.9 and 4.8 s before step 4; all were sent as
the partition began, and the cause of the 8.0 s is unknown. `partition-heal-large-groups.toml` had 520 B and 3.7 s in one run, against
[688 B](checkpoints.md#results) in an earlier version. **T8's 220 B is still missed, and about 140 B lie above the floor.**

Options that we did not take:

- **An index into the directory** in place of a prefix saves 5 B more, and names the wrong holder while the two sides have different directories.
- **A flag for step 3**, that the device has had a checkpoint, has a race: an old checkpoint can cross a new `Subscribe`, which discards a newer one.
  State at the edge misses the gaps that only the device sees. The version number has neither fault, but every checkpoint must list all versions.
- **Not pushing uploaded control history** was the wrong guess for step 2. It was in the second run and gained nothing, because each side
  of this scenario has a home. We dropped it. A side without a home still gets that history twice.
- **Broadcasts to the edge alone** would let one relay keep its devices from answering requests. The copies cost 4 to 6 B in the clean runs, and 175 B in the saturated one.
- **Fewer repetitions** would gain little by now: they are 5,200 of 77,000 rounds. With one connection, only they find an omission.

The counts are from the third run. What remains is mostly per connection, of which a device has several in a partition: each gets every checkpoint and announcement
(28 B), and runs its own rounds. Checkpoints cause 37,000 rounds, and about 7,300 follow from events that one connection has fetched and another has not named.
