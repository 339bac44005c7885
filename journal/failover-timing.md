# Detecting a failed edge

## Problem

A silent edge must be replaced in about 1.5 s. A 2G link stalls for longer than that, and each needless failover costs a
handshake and a comparison of every topic. Every heartbeat also wakes 110,000 devices.

All figures are from `tests/sync_client` on a virtual clock unless they say otherwise.

## A timeout alone, or a probe of the standby

Five stalls of a 2G link, of 0.9 to 5 s, with the same adaptive tolerance:

| Rule | Failovers |
|---|---|
| The edge is silent | 4 |
| The edge is silent, and the standby has answered a probe meanwhile | 0 |

The probe leaves halfway through the tolerance, so on a good link it adds no time. With it, the tolerance no longer has to
cover the device's own link, which allowed the next change.

## Heartbeat interval

| Interval + tolerance; standby | A message sent as the edge fails | Wake-ups of an idle device (real process) |
|---|---|---|
| 500 + 750 ms; 2 s | 0.85 to 1.25 s, 2G 1.8 to 2.4 s | 5.0/s |
| 800 + 500 ms; 4 s | 0.61 to 1.07 s, 2G 2.0 to 2.5 s | 1.8/s |

The heartbeats account for 2.7 and 1.6 wake-ups per second. The rest of the first row was the runtime's timer: moving a tokio
timer to a later time leaves the old wake-up in place. It is now replaced instead. The timers alone allow 1.3 s in the second row.

## What was wrong at first

- **A timeout per query.** An edge that refused every query as overloaded, or replayed one page with an advancing position,
  stalled a catch-up forever, because the second comparison waits for the first. The timeout now runs from the last useful
  progress: a comparison, or a page whose last event is new. Such an edge costs 5.5 s.
- **Promoting a standby that had ignored its probe.** Its heartbeat was not due yet, so it counted as healthy, and a device
  in a dead zone believed for more than 10 s that it was synced. A probe now makes the heartbeat due.
- **Retries that waited on dead routes.** A check on separate machines saw messages on the side of a single relay stall until
  the partition healed. Batches with one receipt tried each unreachable home for 2 s, and occupied the window meanwhile. A
  route is now skipped unless its connection is established and answering. The worst latency of a steady stream fell from
  9.4 s to 3.4 s. Our earlier test had sent one message at a time, and only after the partition had settled.
- **A standby on the edge's side.** The same check partitioned the relays while devices reached all of them. Each side saved
  its own events, and a device with both connections on one side waited for the partition to heal. To it, that looked like
  failed relays. An edge now reports the relays that it cannot reach, if there are at least two, and the standby moves there.
  One is not enough, because it cannot save, and because every relay failure would make the whole fleet dial it.
  A steady stream across such a partition is now at most 3.7 s late.

## A storm of handshakes

With 9,308 devices on three relays, pausing one relay left the handshake threads of the other two at 100% for more than 60 s,
and deliveries stopped. We had tuned every timer for a failed relay. Against an overloaded one, each of them added load: a
failover closed a working connection, a handshake was abandoned after 6.5 s while it still waited in the relay's queue, another
attempt started every second, and a `Welcome` reset the backoff.

Now a failover swaps the roles, accepted handshakes are kept and slow further attempts, and a lost standby is replaced over
4 s. In a test with 100 devices and two working relays that need 250 ms per handshake, every device has both connections after
25 s and exactly 200 handshakes. Relays began to shed
handshakes at the same time, so the fleet's figures do not separate the two changes.

We first spread the replacement over 15 s and backed off up to 30 s after any failure. The simulator showed that this breaks
the ten-second promise when one relay crashes and another omits. Refused attempts cost a relay nothing, so only attempts that
were accepted and dropped now back off that far. Doubling the wait from the first accepted handshake was wrong too: a paused
relay accepts connections, and with three of four paused a device needed 10 s to find the last.

The first version of these changes did not make the full fleet start. With 110,428 devices joining at once, the relays' network saturated, their links to
each other timed out, and devices kept retrying and reconnecting. The query timeout now also grows with repeated losses, because
each expiry discards pages in flight. That has not been measured on a fleet.

## A handshake is not an answer

With three of five relays hung after the TLS handshake (`scenarios/reconnect-with-hung-relays.toml`), a returning device
needed 12.2 s. A new standby counted as having answered the probe because its connection was younger than the probe. So
the device swapped a hung edge for a hung standby, and each swap doubled the tolerance and counted as churn. A standby now
answers only once it has sent `Welcome`. Seeds 1 to 3 then had a clean check, with the slowest device back after 8.5 to 8.8 s.

That was luck in part, because keys and so homes are random in each run: 7 of 15 further runs failed, with deliveries up
to 27 s late and none lost. In each failure that was read, the late messages were drafts in one group, and came when the
hang ended. That fits a group whose three homes all hang, which 47% of runs have: stand-ins deliver live, but a device
that subscribes a moment later does not get those events by comparing. This is not confirmed and not fixed.

## Closing the only edge

In a run with 27,746 devices and one paused relay, the sends of a device in 120 groups were up to 17 s late. We had no log from
that device, so the cause is inferred. Two defects fit. A query timeout closed a working edge although its standby was the
paused relay, which left the device waiting for a handshake at the worst time. And a probe restarted the standby's silence, so
the paused relay looked alive and the attempt to replace it was cancelled. A test of that situation went from 6.7 s to 1.2 s.
