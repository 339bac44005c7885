# An independent trial of leases and takeovers

A tester (a model) that had not written the code tried to break leases, takeovers, single pushers, membership batches and the device's
new store driver. It found no violation. The binary was a release build from about 57b01b21; later commits were not tested.

The scripts are in `tests/reproductions/sync/stress/`, which `tests/reproductions/run.py` does not run. Each relay and device is a process in its own network namespace, on tmpfs.
Cuts are silent drops by nftables. The machine had 32 cores and a load of 60 to 210, so the times are not benchmarks.

```sh
HOSKA_BINARY=$PWD/target/release/hoska python tests/reproductions/sync/stress/leases.py relays=6 seed=1 seconds=200
```

## Leases

Each trial makes a group, injects a fault, and excludes a member. The sender then sends five messages a second, either throughout or only after
the ten seconds. The excluded device imports the sender's export, so it has every ciphertext. **Isolated** means that the sender reaches only its edge and
standby, and those reach no other relay. With fewer than six relays, it is the edge alone.

| Fault | Trials |
|---|---|
| SIGSTOP of the sender for 0.55 to 12 s, during the exclusion, while its packets are dropped | 21 |
| The same, isolated | 31 |
| SIGSTOP of the isolated sender after the exclusion | 15 |
| Isolation: of both relays, in one direction, of the edge alone | 16, 14, 3 |
| The isolated relays are paused, and resume with old watermarks in their sockets | 13 |
| The isolated relays restart: at once, or after the sender has noticed | 17, 10 |
| The same with a wiped edge | 9 |
| The isolated sender restarts | 9 |
| A new relay in the directory, then isolation | 5 |
| The edge is paused, or both relays are | 5, 5 |
| The sender's packets are dropped in both directions, or only downstream | 4, 6 |
| The sender's round trip rises to 3 to 22 s | 8 |

These are 191 trials with 6,230 messages: 33 with 3 or 4 relays, 112 with 6 or 7, and 46 with 12 to 14. Of them, 27 revoked a device, 82 had a group that holds,
and 59 were in low-power mode. In the later suspensions, a send already waited in the socket when the process resumed.

- The latest message that the excluded device could read without a label was sent **8.7 s** after the exclusion was seen to be binding.
- None was readable without a label after a suspension, a start or an outage that the device had reported. No group that holds sealed an unsynced draft.
- After an immediate restart of both relays, four trials sealed on the old leases for 0.6 to 2.7 s. The likely cause is a listener from the previous trial, which
  was cut silently and still counted as responsive. With exactly two connections, only the first send was sealed that way, in six of six trials. The cause was not confirmed: one trial with four connections behaved like those.

The script dates an exclusion as binding when the call has returned and `pending_exclusions` is 0. That can be later than the truth, which makes the check lenient by at most the
printed `binding_s`: usually under 2 s, and once 10 s.

## Takeovers and pushers

Five devices in four groups sent 1 to 30 messages a second, with 3, 6 and 12 relays in three zones. Each of 57 faults lasted up to 13 s.

| Fault | Slowest delivery |
|---|---|
| A relay or a zone is killed, or a relay is wiped | 0.4 s |
| A relay is added while an edge is paused | 0.1 s |
| One link between relays is cut | 0.2 s |
| A relay, a zone, or an edge and its standby are paused, or flap with periods from 30 ms | 1.5 s |
| A device's packets to its edge or that zone are dropped | 2.0 s |
| A relay is cut from the others, and a second one is paused | 2.0 s |
| A relay or a zone is cut from the other relays, in one or both directions, and keeps its devices | 3.6 s |

Every device applied all 9,555 messages once and in the same order, and none was labeled unsynced. The times include polling at 0.1 s.
Each device had two connections at once after four runs, and 30 s after the fifth. Afterwards a device used at most 0.1% of a core, and a relay 2.7%.

An idle relay of six now sends and receives 38 to 40 KB/s in total, against 7 KB/s at 8ec59394. That is about 100 GB a month, presumably for the probes every 25 ms.

## Membership batches

An admin with a round trip of 0.3 or 0.6 s and a 200 kbit/s uplink added, removed and cancelled seven users concurrently, and sent messages. There were 65 bursts with 1,074 changes
and 15 successful cancellations. In 50 bursts the admin was killed once or twice, and in some its link was down for 2 to 12 s. Nobody read a message from a time without membership, and
no change was lost silently. The script does not verify that changes shared a key.

Two bursts failed because of the script. It added a user whose removal a kill had interrupted, and ignored the refusal `not_permitted`, which tells the caller to repeat the addition.
It now does, and 27 further bursts passed.

## The device's store

A device under traffic was killed 102 times. Its disk was filled 21 times, and it was restarted on the full disk in 11 of those. In 20 earlier attempts the filling often failed, so they are not counted.
It never exited, started every time, and refused sends with status 507. Of 20,348 accepted messages, none was lost or duplicated, and no refused one was sent.

## Not tried

- Power loss, failed fsyncs and real file systems. SIGKILL on tmpfs cannot show a missing or misplaced fsync in the VFS.
- Dishonest relays, rolled-back disks, stalled disks, clock steps and a real suspension of a machine.
- Delay between relays. The kernel had no netem, so only devices were delayed.
- Draining or removing a relay, resets, and the revocation of the sender's own sibling.
- Concurrent admins, demotions and groups of more than nine in a burst; files; LAN peers; peak load.
