# Two processes with one relay's key

## Problem

The manual replaces a destroyed machine by installing its key on another. If the old machine runs again, both dial the other relays, and a
router prefers a relay's newest link. In 21 s, 358 links were closed and 21 of 40 status checks failed, with no hint of the cause (found by a model).

The relay is the process at the directory address, because devices reach only that one.

## Options

| Option | Why not |
|---|---|
| Keep a link that still responds | The first process wins, and that can be the wrong one. |
| Compare the source address | NAT, proxies and several interfaces make it differ from the listed one. |
| Each relay dials its own address, and stops if another process answers | The old machine's hosts file can resolve its own name to itself, and NAT may not loop back. |
| Confirm the TLS exporter value at the listed address | It needs a table of recent dials, and the dialer can lose the race to fill it. |
| Verify every accepted link | It doubles the handshakes of a start, and adds a 2 s timeout where only one direction works. |
| **Verify a link that would replace another** | Chosen |

Each process has a random second ALPN name. The accepting relay offers the dialer's name to the directory address, and only that same process
selects it. No frame changes, and the router does not know of it. The cost is one handshake when two links to a relay overlap.

## What remains

Only a completed handshake with another process refuses a link. While the listed relay is down, the second process therefore stands in for it,
and what it stores is lost with it, like one lost disk. The listed relay takes the links back when it starts.

Test: `second_process_with_a_relays_key_gets_no_link_even_if_it_was_first`.
