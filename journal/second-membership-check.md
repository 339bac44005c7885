# An independent check of the mechanisms added after `6391715`

A model that had written none of them tried to break the sibling inbox, successions, queued invitations and keyrings, and repeated resets, at
`b2dd1c4`. It added what [the first check](membership-mishaps.md) had left out: LAN peers, full disks, wrong clocks and the previous release.
It read the engine, wrote directed histories for the relay in memory, and ran commands against three local relays.

## Faults

The tests are in `crates/hoska-device/tests/engine/mishaps`. One that still fails is ignored.

| Harm | History | Tests |
|---|---|---|
| A member gets nothing and nobody is told; a revoked phone reads on | A stale admin or linker uploads its grant, and is lost before the sync that releases its queued invitations. The sibling entry names the device as invited, so it is ignored. On real processes with one paused relay, 3 of 3 runs showed the loss. | `short_connections.rs` |
| A revoked laptop reads on, and the owner's new device is excluded | The laptop resets offline and is lost. The owner recovers and revokes it. The laptop connects, takes the later recovery for a fast clock, and resets again. All clocks are right. | `wrong_clocks.rs` |
| An excluded phone reads on, and nobody is told | The phone's clock is an hour ahead, and its reset keeps the laptop. The laptop resets offline 30 min later, and connects after another hour. Its reset is discarded as superseded. | `wrong_clocks.rs` |
| The recovery key stays on the disk after the lookup | The row is overwritten, but no checkpoint follows. A running device had the key in `device.db` 19 s later and after SIGKILL; a restart or a clean stop erased it. A recovered device's secret stays in the WAL likewise. | `reset_secrets.rs` |
| A saved message is marked, and its author is dropped and told | A successor adds a user. Then its own stale laptop leaves, or a former admin's removes it, and syncs. The next successor does not keep that user. A readmission repairs both. | `stale_successions.rs` |

A backup is the database file, so one that is made between a reset and its lookup has the recovery key. With `--passphrase`, that passphrase then
opens it. This is from reading the code; a restore erases the key from the new store.

## After the fixes

`d3a2cec` addresses the first four and `e016c99` the fifth, and their tests pass. A running device no longer has the key in any file. Two variants fail:

| Harm | History |
|---|---|
| The member is still cut off, and nobody is told | The grant now waits with its invitation, but is published first. With one paused relay, killing the admin once a member lists the joiner lost it in 1 of 3 runs. A removal after the grant does not wait, and the grant reaches relays as its dependency: 3 of 3 runs. |
| An excluded phone reads on, and nobody is told | It was recovered with a fast clock, before an offline reset by a laptop that does not know it and connects late. This is the price of the second fix, because the two histories differ only in the true time. |

The removal now waits with the grant ([merging-keys.md](merging-keys.md)). The rest of both rows is in the threat model, and the test of the second asserts what does hold.

## Not broken

| Area | Tried |
|---|---|
| Successions | Stale laptops of both former admins and of the successor revoke their phones, or promote a user whom the successor has removed. The process test is `successions.rs`. |
| A documented limit | The creator's stale laptop exports a revocation of the phone that left. The successor's joiner is dropped and told, and loses nothing once readmitted. No attacker is needed. |
| LAN peers, without relays | A queued link and grant, a removal and a reset. The laptop got the history, the joiner only later messages, and the excluded devices nothing and were told. |
| Full disks, on a 16 MiB tmpfs | A revocation through the group inbox bound a full member. A full device made a reset, and another a succession. |
| `6391715`, by files | It adds a contact with a sibling key (465 characters instead of 243), is linked by a new device, and sends while it holds that device's sibling secrets. At a succession it asks for an upgrade, and afterwards has every message and sends its draft. |
| Merging keys | A stale admin adds a user, and then leaves, exports a leave, revokes a laptop or has its store copied. The joiner still seals nothing for a concurrently removed user. |
| Void ratifications | The ratifying phone is revoked, with and without an export. Only a late joiner's message is marked. |
| Clocks | A revocation after an unseen reset whose clock was 11 years ahead |

All histories are directed; no random batch was run.
