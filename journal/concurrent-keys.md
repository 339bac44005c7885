# Concurrent keys take turns

## Problem

In `t8-delayed-keys`, 30 devices send 120 messages/s on four busy cores while relays hold back the live delivery of keys. They made
72 to 164 key events where 12 were required, and the budget is 1.3 times that. The stores showed the pattern: every epoch had about
500 messages, and most had 10 to 29 keys.

A key's author rotates 90 messages before the limit ([staggering](rotation-staggering.md)). That lead is a count, and the delay is a
time: 90 messages are 0.75 s here, and fetching a withheld key takes about that long on an idle machine. Once the limit is reached,
each sender without the successor must rotate, because it may neither wait nor exceed 500. No lead prevents that for every delay.
What can be prevented is the waste: all but the lowest of those keys were discarded, and the next 500 messages repeated it.

## Options

| Option | Idea |
|---|---|
| Author's count | The author counts every message since its rotation, also those under the previous key, which cancels a constant delay |
| In sequence | Use the next concurrent key when one is full |
| **Turns** | Use the concurrent key with the fewest full hundreds of messages, and rotate when they average 410 |
| Spare key | Publish the successor early, and seal under its predecessor until that is full. Not built: it drops "highest epoch" from the send rule, and a quiet group could seal into an epoch that relays have expired |

Key events per 500 messages in a throwaway model, where a quarter of the messages are replies to recent ones. Delays count messages.
A key's varies by ±50%. Each device also lags by an exponential amount that is drawn again every 240 messages.

| Devices, messages, runs | Key delay, mean lag | Before | Author's count | In sequence | Turns | Turns and author's count |
|---|---|---|---|---|---|---|
| 30, 40,000, 2 | 10, 0 | 1.18 | 1.21 | 1.18 | 1.18 | 1.21 |
| | 80, 2 | 6.6 | 1.25 | 3.4 | 1.18 | 1.21 |
| | 200, 2 | 18.1 | 5.8 | 4.3 | 1.16 | 1.33 |
| | 80, 40 | 13.0 | 2.6 | 8.0 | 1.31 | 1.34 |
| | 200, 120 | 11.3 | 13.4 | 10.3 | 1.46 | 1.90 |
| 30, 6,000, 6 | 80, 2 | 6.0 | 1.94 | 3.5 | 1.68 | 1.36 |
| | 200, 120 | 11.7 | 6.9 | 10.3 | 2.42 | 2.42 |
| 120, 20,000, 1 | 80, 40 | 20.1 | 4.7 | 10.9 | 2.73 | 1.52 |
| | 200, 120 | 29.1 | 16.9 | 14.9 | 2.92 | 2.92 |

I expected the author's count to be the fix. It cancels the mean delay, and busy devices vary by more than the 90 messages that
remain. Beside turns it gains in some rows and loses in others. I also built it beside turns (`2b00389`, removed in `9d09845`): four runs
had 14, 14, 37 and 24 keys against 28, 25, 13 and 29 without it. Epochs with three or more keys fell from 6 to 3, but each such
epoch leaves most of the excess, and it needs state in the engine.

Keys in sequence reach 1.3 to 1.5 without replies and fail with them: a reply must use its parent's key or a later one, so the first
reply to a full key ends the epoch. Selecting the least used key for each message does as well as turns, but changes the key in 31 to
84% of consecutive messages instead of 3 to 50%, and a connection omits a key ID only if it repeats.

A comment had ruled concurrent keys out, because they "would sort new messages before older ones". They do not: the display order is
epoch, counter and ID, and the counter runs across all keys of an epoch. The other conditions of the send rule are unchanged, and no
device seals under a key with 500 messages.

## Results

`taskset -c` four cores, `hoska-bench run scenarios/t8-delayed-keys.toml`, old and new side by side on a shared 32-core VM at a load
of 140 to 210. Every check was clean.

| Run | Required | Before | After | p99 send-to-apply, before and after |
|---|---|---|---|---|
| Seed 21 | 12.1 | 72 | 15 | 0.55 s, 0.34 s |
| Seed 22 | 12.3 | 95 | 25 | 0.76 s, 0.76 s |
| Seed 23, 25% replies | 11.9 | 164 | 13 | 2.1 s, 1.9 s |
| Seeds 21, 22, 23 at `b18fdff`, load 48 | 12.1, 12.3, 11.9 | not run | 28, 25, 13 | 0.14 to 0.16 s after |
| Seed 21, 25% replies, 250 s | 59.8 | not run | 80 | 2.3 s after |

## Costs and misses

- The keys of the last epoch are made in advance. Seed 22 ended with 20 keys that had carried 3,400 of their 8,200 messages. So the
  budget holds with an excess of up to one key per sender, which a short run can show as twice the required number.
- The long run has 1.34 times the required keys, just over the budget. One epoch of 29 keys ended after 8,800 of its 11,900
  messages, probably at a reply to a key that lagging devices had filled.
- A membership change discards unused keys.
- An epoch can now have 16,000 messages, and a page sorts a whole epoch. That is why only 32 keys take turns, and why more than 32
  devices that rotate at once still exceed the budget (the last two rows of the model). I did not time such a page.

## Keys per membership change

`scenarios/t8-churn.toml`, one run per figure, after exclusions became open.

| Churn | Required | At `9a82dee` | Now |
|---|---|---|---|
| Grants and removals | 58 | not run | 59 and 57 |
| Links and revocations | 66 | 68 | 97 and 100 |
| Both | 103 | 101 | 188 and 181 |
| Links and revocations, with every user in every group | 61 | not run | 67 |

The excess came from the rule for [strangers' revocations](stranger-revocations.md).

## Comparing before rotating

Turns left one unused key per sender, because I had assumed that a sender may not wait. It may: a draft already waits for a comparison
with relays whenever the device has just connected. The key is usually saved by then and only its delivery is late, so the same
comparison fetches it.

A send that finds no key, where another device should have made one, now becomes a draft and restarts the group's sync. A draft
rotates if it still has no key, so it waits once, and no timer is added. Urgent messages do not wait, nor does the keys' own author.

The same happened after every grant and removal, which no scenario had shown: the membership event arrived, its key did not, and every
sender rotated. Turns did not help there, because the next change discards the keys.

| Alternative | Why not |
|---|---|
| Wait whenever the send rule rotates | After a leave or a heal no key is coming, so the wait only adds latency |
| Wait for the author's key with a timeout | A new timer, and a relay that withholds the key is not asked |
| Several keys at once, in proportion to the message rate | The lead is still a count, it needs a rate estimate, and it does nothing after a membership change |

Key events of `6391715` and of this change side by side, built with `--profile quick`, on a shared 32-core VM at a load of 60 to 110. Every
check was clean. The first row's two runs were two minutes apart.

| `t8-delayed-keys.toml` | Required | Before | After | p99 send-to-apply, before and after |
|---|---|---|---|---|
| Seed 21 | 12.1 | 38 | 12 | Not comparable |
| Seed 22 | 12.3 | 28 | 12 | 0.38 s, 0.37 s |
| Seed 23 | 11.9 | 13 | 12 | 0.34 s, 0.40 s |
| 40 users, 40 messages/s and 0.3 membership changes/s | 17.1 | 167 | 14 | 0.44 s, 0.40 s |

The last row is now `t8-delayed-keys-churn.toml`. The rule for strangers has no effect in these runs, which have no revocation.

Repeated at `fddd9df`, at a load of 140 to 250: seed 21 on four cores had 11 keys, and the last row 27, which is 1.58 x and a miss. I did not
attribute those. In a 60 s partition with churn on both sides, three runs had 86, 85 and 92 keys for 64.8 required, which misses too.

A waiting send takes one more round of control events: about two round trips, and at most the 3 s after which any draft is sealed
without a confirmation. If the keys' author is offline, one send in 500 waits for nothing.
