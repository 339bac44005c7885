# Catch-up by digests instead of per-home cursors

## Problem

A returning device must learn what it lacks in up to 100 topics, over a 2G link, from relays that may have been replaced,
rolled back or wiped, or that lie. The starting design kept a cursor (home, position, running hash) per topic, and fell back
to set reconciliation when the hash did not match or the home was gone.

## Options

1. **Cursors with a fallback.** Not built. A cursor is valid at one home, so the case that matters most, a failed relay,
   always takes the fallback. Live events arrive from whichever home is fastest, so they cannot advance a cursor unless each
   carries three positions. The cursor is also one more row in every commit.
2. **Digests per class and epoch.** A fingerprint is valid at any holder and needs no state beyond the events. The holder
   tests whether the device has a prefix of its own order (`Behind`), which makes the fingerprint act as a cursor in the
   common case. Otherwise it splits the range.

We built only the second, so this is not a measured comparison. It costs what a cursor would: one round trip for a quiet topic,
and a count and a 16-byte hash per class.

## Results

Virtual clock, production client and relays (`tests/sync_client/catch_up.rs`). Reference link, 10,222 events of 400 B, from a
cold start, which includes 0.12 s for the handshakes and the first comparison. No event was downloaded twice in any case.

| The device lacks | Time | Bytes down |
|---|---|---|
| The newest 2,445 | 0.60 s | 813 KB |
| One in the middle | 0.24 s | 7 KB |
| 8,100 in the middle | 1.41 s | 2,737 KB |
| Two of every three | 1.31 s | 2,381 KB |
| All but the newest 221 | 1.61 s | 3,384 KB |

100 quiet topics are synced after 0.15 s on the reference link and 3.4 s on 2G. They cost 17 KB up per connection, and that
uplink time is most of the 3.4 s. Each query repeats its topic and three hashes. Using the subscription's handle and omitting
empty classes would cut it by more than half; we have not done that.

## Filling a slow link

Download time against the link's time for the same bytes, 3,000 messages in one group on 2G. Each row adds one change.

| Version | Time | Link time |
|---|---|---|
| Four pages per window, each range read sequentially | 40.6 s | 32.7 s |
| Fewer ranges get larger pages | 38.3 s | 32.6 s |
| Reserve the measured event length; list and fetch a long epoch | 34.9 s | 33.1 s |

The virtual-clock test passed from the first row, and we believed the window was right. The process benchmark then took 21 to
24 s for 12 s of link time. Its devices had drafts, so they diverged and fetched by ID, and each fetch reserved a fixed 512 B
per event for smaller events. The window was computed from delivered bytes but filled with reserved ones, so it shrank to its
floor. With the last row's two changes the same scenario took 14 to 16 s, on tmpfs. We did not measure them separately.

A slow disk looks like a queue on the link. Adding the writer's busy time to the target latency gave a median of 20.4 s
against 21.8 s with 150 ms injected into every fdatasync, in one run each. Both runs missed the target and had deliveries later
than 10 s. The emulated downlink stops during a commit, which a real one does not, so this understates the gain.
