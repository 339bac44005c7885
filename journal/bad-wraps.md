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
