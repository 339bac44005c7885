# Does a user who is added during a total outage miss keys?

**Problem.** In one of nine recorded histories with five relays and 60 devices, 14 deliveries of saved messages were missing. The listed ones were on two devices of one user.
In a repeat of the seed, those messages were sent during and just after a kill of all relays. There were two explanations:

1. The joiner never gets a key, which would be a loss.
2. That recorder took a queued addition for a sealed one, and expected messages that were sealed before the grant.

The record and its recorder are not in this repository, so the history itself could not be checked again.

**Experiment.** `tests/reproductions/membership/addition_during_a_total_outage.py` runs five relays and 18 devices as processes. It kills all relays for 1 to 12 s. In each of eight groups, an admin adds
a user with two devices at a random time: around the kill, during the outage or around the restart. The admin and another member keep sending. The script computes the joiner's messages from
the feed: those whose key has the grant in its past. It also counts what the other recorder would have expected in addition.

| Release 0.2.0 (74fb5d5), 24 seeds | Additions | With messages sent after the call and sealed before the grant | Such messages |
|---|---|---|---|
| Queued when the call returned | 126 | 55 | 399 |
| Sealed when the call returned | 66 | 1 | 1 |

All 8,050 messages under a key that follows the grant reached both of the joiner's devices.

**Conclusion.** No joiner lacked a key. The second explanation produces the reported pattern in 44% of the queued additions: about seven messages, sent during or just after the outage, that are
absent on both devices of one user. That is 14 deliveries. Other members seal under the old key until the grant reaches them, and the joiner must not read those messages. The API shows such an addition in
`queued_changes`, and both checkers in this repository derive entitlement from the keys.

This makes the second explanation likely. It does not prove it for that one history, and the script kills no device.
