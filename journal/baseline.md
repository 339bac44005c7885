# The baseline, and the first figure for every target

**The baseline is commit `66b279a`**, the first in which the whole system and its benchmark ran.

```sh
cargo build --release -p hoska-bench && target/release/hoska-bench baseline
```

Everything below was measured on a 32-core virtual machine with ext4 that was running compilers and
other tests at the same time. The load average is given because it moves the figures by up to a factor
of eight. They show orders of magnitude; a comparison needs alternating runs on a quiet machine.

## `baseline`, four runs

| Load average | Send-to-apply p50 / p99 / max | Unblock | Catch-up |
|---|---|---|---|
| 46 | 12.5 / 31.7 / 49.5 ms | 23,773 events/s | 40,346 events/s |
| 42 | 10.9 / 27.9 / 44.9 ms | 29,888 | 30,325 |
| 37 | 35.3 / 131.1 / 195.0 ms | 5,490 | 30,342 |
| 49 | 40.4 / 178.2 / 294.3 ms | 41,910 | 34,742 |

Latency is 40 device processes in one group on three relays, at 50 messages/s over unshaped loopback.
Unblock is 12,000 messages behind 48 rotations, and catch-up 100,000 messages, both with five authors,
405-byte events and four cores. Every run checked its answers.

The workloads have not changed since, but the harness has (`fleet-benchmark.md`). It now takes the time
at a commit's announcement instead of after reading the feed, and uses less CPU. A small part of any
gain in the latency line, and about a third of the baseline's CPU per delivery, is the harness's.

## First figures

At the baseline unless noted. Rows marked "earlier" ran at `d8ce5ac`, before the device worked.

| Target | First figure | Verdict |
|---|---|---|
| T1 | Needs many machines. `local-2000.toml` at `6645e18` (2,044 processes, 5,429 deliveries/s, one of four relays paused): clean check, p50 352 ms, p99 1,557 ms, max 3.0 s, 12 refused sends | Miss. The shared disk's fsync p99 was 225 ms, and latency was as high before the fault as after it |
| T2 | 5,490 to 41,910 events/s; 38,340 with 2M orphans (one run) | Miss by 2.4x or more. No effect of orphans is visible in this noise |
| T3 | 100,000 events: 30,325 to 40,346/s on four cores, 24,724/s on one. 1M events at a load of 50 to 110: 19,675/s and 13,881/s. RSS 27 to 35 MiB | Rates missed, memory met. Four cores gain little over one, so the serial part limits it |
| T4 | Reference link: 7 of 7 within the bound, at most 0.8 s. 2G: 2 of 4 within it; a backlog of 12.5 s of link time took 23.4 s | Miss on 2G. At `f5008c8`, after changes to sync and to the link emulation, 22 of 22 were within it |
| T5 | Earlier, against NATS 2.10.27. Saturated: 804k against 211k deliveries per CPU-second. At reference rates: 55k against 27k, with a p99 of 67 against 22 ms | 3.8x met; 2.0x misses 3x |
| T6 | Needs many machines. A quarter of it (3 relays, 1.05M deliveries/s offered) at `f33e566` and a load of 245: 854k delivered, 20% missing | Not shown: the relays did not get their cores. Scale-out was not run |
| T7 | 2M held: start-up 6.6 ms with a warm page cache, RSS 18.1 MiB. PSS 2.5 MiB at p50 and 4.8 at most in `local-2000.toml`, at a fifth of the reference rate | Met |
| T8 | 206 B per message beyond text and parent; 10 key events for 11.1 required | Met at 100 messages/s. At 2.7 deliveries/s per device it was 231 B, because heartbeats count |
| T9 | Earlier: capacity 13,659 messages/s. With 80,000/s offered, saved messages fell to zero within 4 s and stayed there; refusals were explicit, RSS 253 MiB, recovery 3 s | Miss: the relay admitted work that then timed out. At `f33e566` and a load of 190 it saved 2,700 to 5,200/s throughout and recovered in 1 s; capacity was not measured under that load |

T5 again at `f33e566`, alternating, in deliveries per CPU-second:

| Load average | Saturated: Hoska / NATS | Reference rates: Hoska / NATS |
|---|---|---|
| 21 to 33 | 853k / 252k | 57k / 29k |
| 28 to 53 | 765k / 251k | 63k / 30k |
| 50 to 125 | did not finish / 209k | 65k / 55k, NATS with a p99 of 1.3 s |

The unfinished run was ended after 200 s and left no report. A closed loop then waited for its whole
deadline after one refusal or skipped delivery, which is the likely cause; it now ends when idle.
2.10.27, from Debian trixie, was the newest build of `nats-server` available from Debian or conda-forge.
