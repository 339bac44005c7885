# Devices return to new and restarted relays

## Problem

A device left a relay only when that failed. After a rolling restart of three relays, their edges had 27, 9 and 0 of 36 devices, and an added relay got only those that started later.

## Options

| Option | Outcome |
|---|---|
| A busy relay sends devices away, or relays advertise their load | Not built. An untrusted relay could attract every device by claiming to be idle, and two could then collude as edge and standby. |
| Connections end after some lifetime | Not built. A balanced fleet would pay handshakes and comparisons for ever. |
| The device returns to the two relays that it ranks first | Kept. Rendezvous hashing over the signed directory already spread new devices evenly, and a balanced fleet does nothing. |

It balances the number of devices and not their traffic, and treats all relays as equally large.

## A move

The new connection is an ordinary **trial**, so a relay that is far away, busy or hung for this device gets no role. As a listener it compares every topic. It takes the role once it has issued a lease,
which shows that it hears quorums. The former edge delivers for a second longer, so no event falls between the two and waits for a comparison.

- **The delay grows with the topics,** 30 s for each and at most 210 s. A move compares each topic up to three times, so the rate of comparisons at a returned relay does not depend on the devices' sizes. One
  fixed period would be too slow for a small network or too fast for a large one.
- **A relay cannot keep a device.** A report of the preferred relay as unreachable counts only from both connections, and a backlog postpones a move by a minute at most.
- **A dishonest relay gets its own devices back,** and can again delay their messages until the standby supplies them. So each further move within two hours doubles the delay, up to sixteenfold.
- **While the preferred edge is down, nothing moves.** Moving to the second choice would double the handshakes of an outage.

## Results

In `tests/sync_client/rebalance.rs`, on a virtual clock, no delivery during the moves takes 10 ms longer than the slowest before them.

| 1,651 storeless clients, one run each with a clean check | Connections of the six relays at the end |
|---|---|
| `double-relays.toml`, 220 s after the change | 532 to 578 |
| `rolling-restart.toml`, 203 s after the last start | 535 to 562 |

Both ran on a busy machine, where their latencies say nothing. On an idle one, with half of the reference load per relay and windows of 3 s, three runs each:

| Event | p99 before, ms | In its window | In the next |
|---|---|---|---|
| Three relays become six | 72–76 | **328–401**, with 5 to 28 refusals | 65–67, and 62–69 while the first devices move |
| One of six is killed, and starts 2 s later | 83–111 and 193–203, on a nearly saturated machine | **332–451**; `da765739` had 336–422 | 172–344 |

**Neither keeps the p99 within twice its value.** The peaks precede the first move, so they belong to the change of the directory and to the failover. I did not trace them.
