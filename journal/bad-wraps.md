# Bad wraps

## Problem

Nobody can check another device's wrap without the secret. A malicious member can author a key with a correct wrap for only
one sender. The sender's messages are saved, but if it then disappears and the author withholds the key, nobody reads them.

The ephemeral key derives from the secret, so a sender can recompute all wraps and compare their hash with the header. That
is one X25519 operation per device, about 25 to 35 ms for 690 devices. In a hot group most messages are their sender's
first under a key, so most would pay it.

## Options

| Option | Result |
|---|---|
| Always recompute | Sound, but adds that time to most sends in the largest groups, against a latency target of 150 ms. |
| Check a few random wraps | A sender receives only its own wrap, and the hash is flat. It needs a Merkle tree in the event format, and a round trip to a relay before a send. |
| Recompute with probability 32 / devices | Built first (commit `abe5d79`), with an expected cost of about 1 ms. |
| **Recompute up to 64 devices** | Chosen. It costs at most about 2 ms, once per key and sender. |

Sampling was a wrong guess. We reasoned that among hundreds of senders some would audit and rotate. But in this attack only
the victim has the secret, so only the victim can audit, and at 690 devices it does so for 4.6% of keys. Meanwhile about that
share of honest sends paid the full cost, which is enough to move the 99th percentile.

## What remains

In a larger group, every other device sees a key event that it cannot open and requests the key at once. The victim has to
be connected to save its message, and answers while it is. The message is lost only if all of the victim's devices vanish
within that window. `docs/threat-model.md` states this limit.

## The audit follows the seal

Senders later [recomputed the wraps in every group](bugs/bad-wraps-in-large-groups.md), and the first seal became the largest stage of the fleet's tail.
In a profile of groups of 60 devices, the wraps were already 70% of a seal's CPU time, and the view did not appear. The verdict was also kept with the
frontier, so every control event discarded it.

The audit prevents a loss, not a leak: the author of a key can give its secret to anybody anyway. The promise is about *saved* messages, so the audit must
precede `saved`, and not the seal.

| Option | Verdict |
|---|---|
| Every device audits when a key arrives | Not built. It costs 690 × 24 ms per rotation, also on devices that never send, and a send just after a rotation still waits. |
| Trust a key under which other users have sealed | Not built. Colluding members defeat it. |
| Encrypt a rotation's secret under the previous one, which anybody checks at once | Not built. One leaked secret would open all later keys. |
| Audit on the thread pool before the seal | Not built. It divides the time by the idle cores, and a browser has none. |
| **Seal and publish, audit during the round trip, and save after both** | Chosen. Only senders pay, once per key, as before. |

The writer recomputes 32 wraps per iteration, after that iteration's uploads have left, so a delivery waits about a millisecond at most. A row in `unaudited_keys`
commits with the message and keeps the group's operations from being saved, also across a restart. Up to 32 devices, and without evidence from relays, the audit still precedes the seal.

If it fails, the message has left. With a new permit, which a [review](review-of-deployment-and-overload.md) has added, the sender rotates, so that no recipient of the secret repeats the repair, and queues a key share for every live device of
the roster. The message is saved once those are. Later audits in that group precede the seal until the process ends. A bad key thus costs about 690 notices for each device that sealed under it before the rotation arrived.

Three alternating runs on an idle machine with 32 cores, without LTO, seed 10302. The new build also has the [plain redo log](live-commits.md#a-plain-file) and the two experiments that were removed afterwards, of which the checkpoint can have shortened the p99.

| ms | `seal` p50 | `seal` p99 | Send-to-apply p50 | p99 |
|---|---|---|---|---|
| `large-group` for 15 s, `5c314d6f` | 41, 58, 59 | 168, 164, 193 | 156, 186, 191 | 311, 336, 373 |
| New | 5.8, 11, 25 | 115, 91, 145 | 119, 123, 156 | 213, 227, 291 |
| `silent-relay`, `5c314d6f` | 8.6, 9.2, 8.7 | 34, 53, 33 | 68, 69, 67 | 121, 123, 100 |
| New | 1.7, 2.0, 1.8 | 15, 18, 16 | 59, 61, 59 | 85, 89, 92 |

Outside its failure, `silent-relay` has a p99 of 82, 88 and 79 ms. Its p50 is 1.2 ms of the benchmark's call, 1.8 of seal, 45.6 of transit, 0.5 in the socket and 8.2 of `apply`.
An fsync alone takes 0.4 ms there, but all recipients of a message sync one disk at the same instant: `apply` is 34 to 44 ms with 675 of them, and the machine then waits for its disk a quarter of the time.

In `large-group`, seal-to-saved had a p50 of 116, 128 and 158 ms against 98, 115 and 154: the end of an audit is one more commit on that disk.
A device that must rotate for its message still computes all wraps before it seals.
