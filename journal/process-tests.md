# Process tests without timing assertions

## Problem

The tests in `crates/hoska/tests/process` kill real processes. They must hit the interesting moment and still pass on a
loaded two-core machine. Pinned to two cores of a busy machine, 49 of them took 74 s. At commit `0b935a6`, all of
`cargo test --workspace` passed in 10 minutes on two cores of a machine whose load average was over 120.

## Killing a device in the middle of a cascade

The first version polled the status until a threshold of applied events and then sent SIGKILL. It checked every kill by
opening the store without resuming it, and required three distinct intermediate states. It failed that requirement: 24
kills found one state, 8,127 of 10,000. I had assumed many small commits. A commit has 4,096 events, the import itself
makes the first, and a status call waits for the next, so polling could only observe the end.

The replacement keeps the requirement. It uses 20,000 messages behind 50 rotations, times one uninterrupted cascade, and
spreads kills over that duration from the start of the import, with a second kill during recovery. The time only aims a
kill; the store says where it landed. One run had kills at 0, 4,075, 8,151, 12,227, 16,303 and 20,000 applied messages.

The replacement had dropped three checks, which the [independent review](independent-review.md) restored: a count of applied
events that the device reported survives the kill, no event is missing after the first kill, and a state counts as
intermediate only with pending work.

## Making a relay test able to fail

With three copies and devices that upload again, almost any fault heals by another route than the one under test. So a
fourth member is off during the load, the senders are killed at the end, and the relays that should not be needed are
wiped. Only then does that member start, and it must get every message. For "saved", the third relay is down during the
send, so that only the two which signed receipts have the event.

## Failures that were the tests' fault

| Symptom | Cause |
|---|---|
| A relay could not bind its port, once in 6 runs | Probably the probe for a free port: it listened, and a child that another test thread was spawning shared the socket until `exec`. The probe now only binds, and one process takes consecutive ports below the ephemeral range. No failure in the next 10 runs. |
| A device showed the second message without the first, twice in 6 runs | Live messages go ahead of the backlog by design; the kept store had both. The test now waits for both before it compares. |
| Arrival orders seemed to give different groups | The comparison included the unread count, which belongs to the device. It now compares members and messages. |

## Faults with every promise checked

The tests above assert no delay, and a relay that replays or corrupts was only simulated. Five scenarios of `hoska-bench` now run
in `cargo test`, with 10 to 16 device processes and its history checker. To see whether the four new ones can fail, I disabled
one mechanism for each.

| Scenario | Longest delivery of a run | Disabled | Result |
|---|---|---|---|
| `dishonest-relay` | 2.6 to 4.7 s in 12 runs | Audits | Fails: 31 of 1,611 deliveries are missing. |
| `overload` | 3.3 to 4.8 s in 12 runs | The retry at the stated delay | Fails: 80 deliveries are late. |
| `partitions` | 1.4 to 2.8 s in 16 runs | Stand-ins | Fails: a save takes 16.6 s, against at most 3.3 s. |
| `relay-replacement` | 0.3 s in 2 runs | Pulls between relays | Passes, probably because members upload what a relay lacks. The tests above cover replication with the senders killed. |

Each side of a partition has a home, which delivers without stand-ins. That test therefore also bounds the time until a save.
The overload is that of a quota, so that it is the same on every machine.

**The first one-way partition was wrong.** The proxy held what one region sent and passed the other direction. Then 6 of 8 runs had
deliveries of 10.6 to 15.7 s: the region kept hearing heartbeats from four relays that did not hear it, so nothing failed over.
No network does that to TCP. In a network namespace with one direction dropped, the other stopped 0.21 to 0.24 s after its first
unacknowledged segment, and heartbeats 0.5 s apart stopped after the first. The proxy now stops it after 0.3 s, as the simulator
does. The scenario, its seed and the bound are unchanged. The first model amounts to four relays that ignore their input together,
which Hoska does not tolerate.

## A token of an earlier run

One run of `check local`, at `b06c1550`, reported two responses with status 401, and no other violation. Since a device keeps its port, a request of the harness can reach the next run of a killed device,
which has another token. My first correction counted such a request as unanswered if `api.json` no longer had its token. The next run, at `f88e3f2e`, reported 43 such responses and no other violation. They came between a
device's kill and its restart, while the harness ran a copy of the store to read it. That copy keeps the port too. A 401 now counts as unanswered only if the client's own process has ended.

## Open after leases and `DeviceCore`

**`device_on_a_disk_that_another_program_fills_…` hangs under load.** It failed one run of `.ci/run` on a busy machine. Run 48 or 56 at a time, it hung 3 times at `c9b8117f` and twice at `b06c1550`; 24 or 32 at a time, in none of 104.
Two hung devices had 3.3 MiB free beside their reserve, had stored under a quarter of the 2 MiB file, and reported a full disk. My guess is that a busy device commits larger batches, of which one is refused,
and that it then waits for more space than the rest needs. `8ec59394` was not tried. The test is unchanged.
The code agrees: after a refusal the downloads waited for space for the whole refused batch, four times over, and nothing frees space on such a disk. A refused batch is now committed again in parts of 64 KiB,
and the wait is for one part. `backlog_arrives_although_the_store_refuses_a_whole_batch` hangs without that.

**`scale/short_connections_never_expire_orphans` fails,** in three of three runs and with `--control`, and passes at `8ec59394`. The orphans are still requested, but have not expired after nine imitated days.
The script adds 30 minutes to the clock at a time, which the single suspension detector takes for a suspension: the process has missed its timeout by that long. That is right, since a stopped process is not connected,
so the script can no longer imitate connected time. Steps short enough would need about 200,000 messages. It is deleted, and `short_connections_count_toward_a_backoff_and_each_expedites_the_requests` tests the same bug on a virtual clock.

## Concurrent stages

The last sequential `.ci/run` took 41 minutes, before the app and Windows. It now builds everything at once, then runs the Rust and web tests at once, and last the checks that have deadlines.

The first concurrent run, at `946702b2`, shared the machine with other work at a load average of up to 250, and had every test stage in one phase.

| Failure | Cause |
|---|---|
| `check local`: 56 saves took up to 14.6 s after three paused relays resumed, and two deliveries 10.2 s after all relays restarted | Not traced. The same binary was clean at a load of 30 to 60, with a longest save of 3.5 s. A recovery on a saturated machine may really take that long. |
| The bindings' type check | A new test's import |
| The app: a frozen tab; three timeouts in Firefox; the full quota | A real bug, which closing a tab during a read triggered; the tests' use of `goBack`; the test's assumption that one message is refused |
| The app: a push showed fewer than two notifications | Probably the test's polling of `getNotifications` during their display. It now records the calls of `showNotification` that succeed. |
| Firefox: a coordinator's approval of three showed no error | The driver's `fill` appended to the number field, so the limit was 1002 instead of 2. The test now types it. |

All 475 scripts then ran on `73575b78`, and 463 had their expected result. Four are the open bugs that CI lacks. Seven failed in their set-up, because `relay.toml` no longer ends with `[limits]` and a local
directory has URLs; they pass with a corrected set-up. In `false_completeness_hides_a_saved_removal`, two wiped relays had not copied 64 MB over 6 Mbit/s after 300 s.
That copy is near the script's timeout in any case: side by side, the script passed in 301 s, and in 328 s with the binary of `da765739`.

### Deadlines beside a busy disk

The next run had the two recorded histories, the app's tests and a deletion of about 17 GB at the same time. Writing one small file then took seconds.

| Check | First run | Change | Second run |
|---|---|---|---|
| `check local` | 24 messages were saved during `fill all relays`. The harness had restarted the relays one after another, so two still ran without the limit for 3 s, and again before the recorded end. | All relays stop before the first file is written. A second model reviewed the record and the change, and accepted both. | Clean; the longest save took 3.3 s |
| `check browser` | 11 such messages, 133 saves of up to 24.8 s, and 62 deliveries of 10.1 s after the dead zone | The same, and it runs after the app's other tests. That the disk caused the delays is likely and not shown. | Clean; the longest delivery took 3.1 s |

Two of the app's tests then failed once in Chromium. The test of a suspension had passed its check for a leak, and read the sender's page before that had rendered; it now waits for the row.
The test of notifications saw none. It polled `getNotifications` like the test of pushes, and now reads them once `showNotification` has succeeded. That cause is inferred. Both then passed in six of six runs.
