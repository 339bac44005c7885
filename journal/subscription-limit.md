# A device with more groups than `max_subscriptions`

## Problem

A relay closes a connection whose subscriptions exceed its limit. The device did not know the limit, and sent the same list to the next
relay. One group too many therefore took it offline for all groups, and other users can add it to groups. With a limit of 32 and 35 topics,
a saved message in the first group had not arrived after 25 s, on real processes (found by a model).

## Options

| Option | Why not |
|---|---|
| The relay ignores the excess | The device would believe that it follows a group whose removals it never gets. |
| The device refuses to create or join further groups | It does not know the limit offline, and an invitation that is refused loses messages. |
| A new refusal that names the limit | A raised limit is never learned, and with many relays each must refuse once. |
| Only the oldest groups are followed | The others would get no messages, and their drafts would never be sealed. |
| **The relay announces its limit, and the device polls the excess** | Chosen. It costs five bytes per connection. |

## Design

The device subscribes to its inboxes, then to the groups with drafts, then to those that it has already. It compares the others every
5 s, or every 100 ms per polled topic if that is longer. A polled group is never confirmed, so the rule for sealing is untouched: a draft
makes its group take the subscription of an idle one.

The highest limit that any relay has announced counts. With the lowest, one faulty relay could end the subscriptions at the standby,
which exists to catch that relay's omissions. A relay with a lower limit closes the connection as before, and the device uses another.

The first connection of a process sends its subscriptions before it has the limit, and is closed. The device closes it itself on seeing
the limit, because a relay's `Close` excludes that relay for 5 to 7.5 s instead of 0.25 s.

## What remains

Above 100 polled topics, their messages take more than ten seconds. The quota that all devices of one credential share, 262,144
subscriptions by default, still closes the connection that exceeds it.

Tests: `subscription_limit` in `hoska-sync`.
