# Checkpoints in place of `Resync`

## Problem

A gap in the live stream was found only if a rule predicted it. The relay had nine causes of `Resync`, tables of recent comparers and
of under-replicated events, and the device had audit rounds, disputes and three kinds of recheck. Each new failing seed had added a
rule. Every `Resync` made all subscribers compare, whether or not anything had changed, and a heal also pushed old events again.

## Options

| Option | Verdict |
|---|---|
| Absolute: every 2 s each connection sends a hash over its topics' digests, and the device computes the same hash from its store | Not built. The device needs a per-topic offset for epochs before its grant, for rejected events and for retention, learned from a holder that may lie. It also needs a cut that is consistent across three holders and two connections. It costs a frame, and usually a write, per connection and period. |
| Relative, computed by the device: it subtracts the IDs that the connection has named from the relay's digest | Not built. It needs no offset, but still costs about 20 bytes per changed topic and period, which for a quiet group is per message. An honest relay knows the result, and a dishonest one can forge either. |
| Relative, computed by the edge: a frame only when the difference changes | Chosen. A healthy network sends nothing. |

An earlier entry ([missing-uploads.md](missing-uploads.md)) rejected sums per home, because they always differ while events are in
flight. The ledger avoids that by crediting a holder with each event for 1.5 s after its first copy. The same table replaces the
comparers: a device that compares with a holder is sent the IDs in that holder's lag.

The holder's digest follows from one place, `StoreWriter::change_digests`, so pulls, retention and backfills need no rule of their own.
What an edge cannot see is the other connection, so the device checks that each connection names each event. That replaces the audit
rounds and the disputes. One rule of the disputes remains, in `links/cut_homes.rs`: it decides where to listen, not when to compare.

We dropped the comparison of every topic every 30 minutes. It would cost a device in 50 groups about 45 KB per hour by arithmetic, and
it defended only against defects: relays that collude can also lie in a comparison. The model test of the ledger took its place.

There is no backoff per path. An edge reports a topic at most every 0.5 s and a device checks a stream every 3.5 s. A dishonest holder can
cause rounds at that rate; before, it could send `Changed` at any rate.

## What failed

| Version | Failure | Change |
|---|---|---|
| A checkpoint requested one round at the named holder | A member never uploaded to a cut home, because an old round still counted another home as complete | A checkpoint discards the connection's earlier rounds, and the loss of a holder names the others again |
| The first digest was adopted silently, and an early comparison was accepted once its holder matched | Seed 425 never delivered an invitation. The holder stored it between the comparison and its first digest, and the push was a duplicate at that edge. | Any such change discards the reports. We then wrote the model test, which fails on the old code at its 90th seed and passes 400,000 on the new. |
| The loss of a holder with an unknown digest discarded the reports | A false checkpoint 10 s after every silent failure, when the link closed | Only if that holder has answered |
| A page counted as unnamed on the connection whose round had listed it | A round every 4.5 s during a long download | A running round covers its pages |
| Ledgers advanced at every tick | By arithmetic, a third of the router's core while a home catches up on 6,000 topics | Five times a second |

## Results

The two mechanisms never ran in one build. We built each alone and ran the same seeds. The machine's load average was 60 to 210.

| Measurement | `Resync` | Checkpoints |
|---|---|---|
| Failing seeds of the three kinds, late deliveries | 1, 1 and about 10 of 1,500 each | 1, 5 and 17 of 2,000 each |
| False checkpoints with 18,000 connections on 3 relays and 181,000 deliveries per second | | 0, with the router at 0.08 cores |
| `t5-saturated.toml`, deliveries per CPU-second | 549,000 and 482,000 | 609,000, 487,000 and 543,000 |
| Simulated heal of three sides (45 devices, 6 relays, 25 s): bytes in the next 20 s | 4,620 KB | 4,355 KB |
| The same: duplicate live deliveries | 2,640 | 60 |
| The same: comparisons | 3,010 | 2,861 |

The gain is in removed rules and duplicates, not in bytes. The missed events of that heal need about 2,950 KB, and the rest is mostly
fetches of single IDs. The failure rate did not fall; most of the late seeds have a publish quota or a 2G publisher.

`partition-heal-large-groups.toml` cost 688 bytes per message, against 824 before protocol version 2, with the same maximum latency of 2.5 s.
That is one run each at a load average near 40, and the later build also has the new scheduler, so the gain is not that of checkpoints alone.
The smaller `partition-heal.toml` cost 752 bytes per message, against 678 before, in single runs at a load average near 170.
