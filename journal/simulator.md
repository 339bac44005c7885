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

The last two came from named cases and the others from seeds.

**Open:** a member does not upload an imported message from before its own grant, because it compares only the epochs that
it may read. Such a message is not saved, so no promise is broken, but a stranger would have carried it. The deadline
check exempts it. The fix is a range of epochs that is compared for upload only.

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

One report was not explained: on an early commit, 1 of 6,000 seeds had a relay acknowledge a message without its group's
create event in the log. The generator had changed before it was examined, and the scenario was not kept.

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

The last row is a gap of the random scenarios: a commit releases up to 4,096 events, so only the named cases have a
cascade that spans commits. A smaller batch size for the simulator would close it.
