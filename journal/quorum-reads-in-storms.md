# Quorum reads and probes behind a saturated uplink

## Problem

At `8ec59394`, `failover-storm.toml` collapsed before any relay failed. Its 300 devices needed 122 s to join, against 20 s in the previous release, and 83% of the deliveries never arrived.
Each uplink carries about 1,000 packets/s there.

## Method

A temporary counter of frames and writes by kind, the routers' queue lengths, and `ss -ti`. **Each figure is one run** on a shared machine at a load average of 50 to 300, with stores on tmpfs.
Random keys change the placement between runs of one seed, and other work landed between the steps. So only large differences mean anything.

## Steps

| Build | Joined after | Missing | p99 |
|---|---|---|---|
| `8ec59394` | 122 s | 83% | Infinite |
| Coalescing under pressure | 63 s | 77% | Infinite |
| 1. Writes that bypass the window are spaced | 48 s | 12% | Infinite |
| 2. Awaited pulls pass the backlog | 46 s | 7% | Infinite |
| 3. Quorum timeouts grow with the pressure; also the first build with leases | 41 s | 0 | 11.5 s |
| 4. Paced writes fill a segment | 94 s | 4% | Infinite |
| 5. The queue is measured on the links; the edge's timeouts grow too | 27 s | 0.6% | 18 s |
| 6. Silences that the queue explains raise no suspicion | 30 s | 0 | 13 s |

Steps 1 to 5 ran for 35 s with 5 to 8 s to drain, and the others ran the whole scenario. From step 5 on, the devices had a lower CPU priority than the relays.

1. Every quorum read caused a `RequestWatermark` and a `Watermark` on up to five links, each an expedited packet. They were over half of all writes, and the live window yielded to them.
2. While control events are being replicated, most watermarks name the partition as unconfirmed, so a read needs a pull. Its short responses waited 1 to 2 s behind pages.
3. Half of the reads then reached their deadline and were answered without a quorum. A lookup repeats such an answer at up to three replicas on three paths: 42,000 answers where about 10,000 are needed.
4. I expected fewer packets per delivery. The run was worse, for a reason in step 3: a quorum wait of 3 s plus the backlog exceeded the edge's 4 s, and 50,000 queries expired after their work was done.
   The devices were also starved of CPU time. The change was kept, and has no measurement of its own.
5. Steps 1 and 3 took their signal from the windows' waits. That was wrong twice. The routers had queues of 150 to 400 ms while nothing waited for a window, because live traffic is paced only from 200 ms, and gives
   backlog credit meanwhile. And one 2G device that downloads makes backlog wait, which would have delayed everybody. The kernel's round trips on the links show the queue directly.
6. Once standbys took over from suspected edges, every relay suspected the others. `Suspected` and `Echo` frames, and the changes of role that followed, kept the uplinks full.

| Joining | Before step 6 | After |
|---|---|---|
| Half the uplink | No device after 125 s | 100 s |
| A quarter | No device after 110 s | Not run |
| `join-storm.toml` | 75 s, 375 MB | 63 s, 321 MB |

So twice the load takes 3.3 times as long, and goodput still falls by 40%. `join-storm` is slower than the 51 s of the previous release and the 26 s of `9a82dee`, which were measured on an idle machine.

`reconnect-storm.toml` after step 5: live p99 0.57 s and at most 1.5 s, the slowest catch-up 51 s, and none above T4's bound. Its check still reports the backlog as late, because the uplinks need 45 s for it.

## New messages before drafts

`573fc71a` let new messages overtake a connection's queue while that held backlog, which the edge recognized as three or more events in one push. The order was right in its test, but no scenario gained, and `cff70bd0` removes it.

| Scenario | Without | With |
|---|---|---|
| `slow-link-drafts`: live deliveries to a slow link after over 10 s, of 212 | 101 | 98 |
| The same on packet links | 129 | 125 |
| `reconnect-storm` with drafts: live p99 | 50 s | 52 s |

The causes were not traced. The drafts of `slow-link-drafts` exceed the 64 KiB at which a connection loses its whole queue, after which the device fetches new messages among them. Without packet links, the
device's receive buffer also takes what the relay could have reordered. In the storm, publishes and pushes probably wait on the links too, where nothing overtakes.
A fix needs one lower class on every hop, a `Skipped` that spares new messages, and a device that fetches those first.

## What stands in the way

- After four relays have failed, 2.3% of the deliveries take over 10 s, and the slowest 40 s. Each device sends about ten queries a second, most for topics without a read quorum or with one primary replica. Half of the uplinks' packets are then
  not writes of the relay, and presumably acknowledge those. No window limits them, so the live window stays near its minimum and deliveries wait 2 to 3 s per hop.
- With half the uplink, 64,000 of 98,000 reads are refused as `Overloaded`, and retried after about 250 ms. That delay should follow the queue.
- A join still makes about 100,000 pulls for 6,000 published events, because a watermark names whole partitions, and every such replica is pulled although three would do.
