# The simulator

The promises concern every order of events and faults. Tests with real processes try a few orders per minute and cannot
repeat one. The simulator runs the production engine, sync client and relay core in one thread on a virtual clock.
Times below are from a 32-core machine that was shared and at a load of 45 to 190, so they are noisy.

## Decisions

**The model decrypts.** The first plan was to tell the model what each step had asked for. That fails for key events:
which links and revocations one carries depends on what its author happened to know, and the engine also rotates by
itself. So the model has its own parser and decryption, reads each event when its author commits it, and evaluates the
rules from their definitions. The removal check needed that code anyway. The cost is that a change of the format must be
made twice. The model was written after reading the product's formats and rules, by the same kind of author (a model), so
it shares no code with them but could share a misreading of the design.

**A SQLite VFS in memory, not copies of files.** A copy between calls can only crash a device between commits. The VFS
stops it at any write or sync, tears what was not synced, and returns a real `SQLITE_FULL`. It is the only `unsafe` code.

**Steps are data.** The generator looks at the state, so that most steps are possible, and records what it drew. A seed
means something else after any change of the product, so failures are kept as shrunk scenarios. Shrinking took about 40
steps to 7 to 23, but timed out on failures that need one order of relay IDs.

**Processes, not threads.** One seed cost 116 ms of CPU alone, and 280 ms in one of 12 threads, a quarter of it in the
kernel; the probable cause is SQLite's global locks. With 10 processes, 6,000 seeds took 93 s. The profile is flat:
signatures, X25519, BLAKE3 and the relays' routes for 1,024 partitions are each below a sixth.

## Defects that it found

| Promise | Cause | Fix |
|---|---|---|
| 5 | A revocation that arrived in a group after its user had left was not recorded for other groups. The device that had applied it then wrapped keys for the revoked device elsewhere. | Record the revocations of former members too. |
| 6 | A removed device postponed its key requests for an hour, and readmission did not end that. | An invitation or a live standing resumes them. |
| 6 | A device that was restored from before it created a group never found that group, because nobody invites a creator. By the same reasoning a restore could undo a revocation that no group carries. | Both go into the author's own inbox too. |
| 6 | An edge that dropped broadcasts kept its devices from answering key requests, and nothing could notice. | Audit subscriptions get broadcasts. |
| 6 | With edge and standby silent together, a publish timed out on each unreachable home in turn, although a new edge was ready after 2.3 s. | A new edge restarts it. This was fixed independently at the same time. |
| 6 | An imported orphan, which may be the only copy, was not uploaded when its dependency came later from a relay. | Releasing an imported event compares the topic again. |

The last two came from named cases and the others from seeds. Later runs found two more:

| Promise | Cause | Fix |
|---|---|---|
| 6 | A fix for reconnection storms replaced a lost standby only after 2 to 15 s, and a dishonest edge went unaudited meanwhile. 34 seeds failed within the first few thousand. | 1 to 4 s, with which 0 of 5,000 failed. |
| 6 | A stale admin granted a current member, so it sent no invitation. That member had applied a concurrent removal, which the grant survived. It was live again and never synced the group. | A grant always invites its target's devices. |

A member also did not upload an imported message from before its own grant, and the deadline check exempted that.
[ten-second-promise.md](ten-second-promise.md) has the fix, and those of the late deliveries below.

## Failures that were the simulator's

Each of these changed a checker or the world, so the reasons are recorded.

- **One-way partitions** at first let data flow for ever in the open direction. A device then kept an edge that it could
  hear and not reach. TCP stops without acknowledgments, so the open direction now stalls after 300 ms. An edge that
  talks and ignores publishes remains as a misbehavior.
- **History on a partition side without homes** was at first due if any member of the side had it. The design does not
  upload history to stand-ins, since every member would upload everything. This is a limit of promise 6, and is documented.
- **The members of a side** were computed without the events of devices that knew of their own removal, so those still
  counted as sources.
- **Two relays lost power inside the final wait**, at their first commit after the repairs. The repairs now repeat.
- **An added relay** alone got the new directory. With the highest ID it dials nobody, so it stayed isolated, and together
  with a dishonest edge that made two faulty relays. It showed that a device keeps a standby that reaches no other relay.
- **A corrupted copy with the same header** was taken for an event's record, so injected damage to the real record was not
  excused and `saved` reported it. The search now uses the whole encoding, which is also stricter. The two scenarios that
  were examined both had a corrupted import and a damaged log, and pass since. Two more such reports were not examined.

## The large run

The aim was 100,000 seeds on one commit. It was not reached: the shared machine ran about 80 seeds a second, and two
earlier attempts were stopped to fix what they had found. The last run completed **64,500 seeds** (all below 64,000, and 500
more) on the device, relay and simulator code of commit `2b1c1df`, in 13 minutes with 30 processes.

The seeds that passed simulated 18 days with 2.1 million authored events, 628,885 saved messages, 68,882 removals, 19,657
revocations, 32,491 crashes inside a commit and 53,480 restores. They checked 8.9 million deliveries at their deadline and
1.6 million decryptions that must fail.

**12 seeds failed**, and one more in an unfinished batch. None lost, leaked, duplicated or diverged up to its failure: in 12
a delivery missed the ten seconds, and in one a send was still unsaved. 12 of the 13 involve the dishonest relay. The run
stops at a violation, so it does not show how late they were. They are in `tests/simulation/known-failures`.

On commit `3cf879d`, seeds 0 to 1,999 pass, and 10 of the 13 kept scenarios still fail. A pass there is no evidence of a fix,
because the draws have shifted.

| Seed | Cause |
|---|---|
| 12484 | The second opinion came from the same discarding holder as the first, because the preferred holder was incomplete and the next in the list was the first one. Nothing compares again. |
| 13539 | The standby corrupted the answers to the audit's fetches, which were not repeated through the edge. |
| 28991 | A full relay paused the publish for 5 s, and it then went twice to an edge that drops publishes. |
| 22116 | A partition, while the device's edge on its side was draining. The device kept swapping its connections' roles. Not traced further. |
| 20938, 30359, 31109, 32692, 45677, 56058, 63896, 65323, 67822 | Not diagnosed. |

### 100,008 seeds

Seeds 0 to 100,007 then ran at commit `8cff6fb` on 576 cores, in half a minute: 3.3 million authored events, 13.8 million
deliveries checked at their deadline and 2.5 million decryptions that must fail. **17 failed**: 14 late deliveries, 2 late
saves, and one of the removal check. Nine are new and were added to `known-failures`: 41538, 52582, 56045, 65942, 72352,
74073, 74389, 81874 and 86094. Only 74389 was diagnosed.

In 74389, a user revokes a device and is removed. A copy of the admin's device that has seen no revocation grants the user
again from an old contact, and so wraps a key for the revoked device. Like any joiner, that device then opens every
earlier control key, and with one of them a leave that the original admin device sealed after it had applied the
revocation. It gets no earlier content key. The checker already excuses this for a regranted user, but not for a revoked
device, and was left as it is. [outdated-contacts.md](outdated-contacts.md) has the fix.

## The checkers can fail

Each defect was put into the product alone, and seeds 0 to 99 were run.

| Defect | Failing seeds | Caught by |
|---|---|---|
| Gate: a reply does not wait for its parent | 13 | `dependencies` |
| Send rule: any newest key qualifies, whatever its view | 13 | `removal`, by decryption |
| Entitlement: a holder shares every secret with any member | 3 | `removal`, by decryption |
| Commit boundary: `synchronous = NORMAL` | 32 | 28 stores that are gone after a power loss; 3 `at_most_once`; 1 `refusal` |
| One receipt counts as saved | 99 | `saved` |
| A removed admin's concurrent grants are not void | 0; 14 of 1,000 | `convergence` and `removal`, and a named case |
| A restart forgets the pending cascade | 0 | `held`, in a named case |

The first four were repeated at commit `0ce855e`, after the commit path had been rewritten. The same checks caught them, in
13, 12, 3 and 33 seeds.

The last row is a gap of the random scenarios: a commit releases up to 4,096 events, so only the named cases have a
cascade that spans commits. A smaller batch size for the simulator would close it.

## Group commit

The simulated device at first synced each transaction, while the writer thread commits several and then syncs the WAL. That sync used
a second file descriptor, which bypasses the VFS. It now calls `xSync` of SQLite's own WAL file, which also removed the code for
symbolic links. That lost the errors of automatic checkpoints, which a wrapper now records; see
[independent-review.md](independent-review.md). `GroupCommitter` has the logic, and the two callers differ only in their budget: time, or batches and feed entries.

Each defect was put into the product alone, and seeds 0 to 499 and `crashes::*` were run.

| Defect | Failing seeds | Failing named cases |
|---|---|---|
| The group is not synced | 38: lost feed entries and operations | 3 |
| The sync precedes the pending work | 1: a sealed message became a draft again | 0 |
| Checkpoints in a group do not sync (`synchronous = OFF`) | 3: corrupt stores | 0 |
| The redo log is not synced | 37: lost feed entries | 3 |

The second was not caught at first, because the simulated device began a group at every step, whose early sync hid it. It now begins
one only for calls or due work, as the writer does. `power_loss_right_after_pending_work_does_not_undo_its_seal` was added for it.
