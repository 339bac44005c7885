# Staggering rotations in hot groups

## Problem

Every device must rotate before sealing once it has seen 500 messages under a key. In a hot group, every device that sends
before the first rotation reaches it rotates too, and each of those keys has 690 wraps. The budget is 1.3 key events per 500
messages.

## Options

1. **A hash threshold.** Each device rotates at a count that a hash of the key and its ID selects. The share of devices
   doubles every 6 messages from 440 to 500.
2. **The key's author first.** It rotates on receiving the 410th message, without waiting to send. Option 1 is the fallback.

We expected option 1 to be enough. It cannot be: a device acts only when it sends, so for the first rotation to happen in
time the chance per send must be high enough that others follow while it is in flight. Ranking the active senders would work,
but needs a list of them per key. The author of the current key was recently active, and every device already knows it.

## Results

Key events per 500 messages, in a model of 690 equally active senders over 500 keys. The delay is the number of messages
sent while one event travels; 100 messages per second at 100 ms is a delay of 10.
`cargo test -p hoska-group hot_group -- --nocapture` prints the table.

| Delay | Threshold alone | Author first |
|---|---|---|
| 0 | 1.04 | 1.22 |
| 2 | 1.20 | 1.21 |
| 5 | 1.72 | 1.19 |
| 10 | 2.82 | 1.16 |
| 20 | 7.39 | 1.11 |
| 40 | 21.95 | 1.04 |
| 60 | 36.06 | 1.10 |
| 80 | 47.57 | 2.60 |

Option 2 costs 17% more keys in a quiet group and stays in budget up to a delay of 60. If the author has disconnected, one
epoch pays the left column, and the next key has a connected author again.
