# Grants with an outdated contact

## The counterexample

One simulator seed in 100,008, number 74389, broke the removal promise:

1. Bob revokes his phone while Alice removes him from the group.
2. Alice applies the revocation, and seals a leave under the key that follows the removal.
3. An admin device that has that key and not the revocation grants Bob again, from an old contact.
4. The phone gets a wrap, opens every earlier control key like any joiner, and decrypts the leave.

The send rule compared the devices of *members* only. A former member's revocation changes no state, so it was in the past
of no key. But a key is safe only if everyone who can pass it on knows what its sealers knew. For content keys that held:
they go only to users who are members in the key's view. Control keys go to every later joiner.

## Options

| Option | Result |
|---|---|
| Count a revocation in every view, whatever happens to grants | Already true. The granting device did not have the event. |
| Refuse outdated contacts | Impossible offline. The revoked device has every key that the contact names. Connected devices now [look them up](#looking-up-revocations). |
| Give joiners no old control keys | They could not validate the membership. |
| Depend on the event that has the revocation | Misses a revocation known from another group. A removed member could also force dependencies on events that no relay accepts. |
| Carry the former member's log like a member's | Our first plan, dropped on reading the void rule. A phone bought after leaving has no cutoff for the group, so revoking the old phone from it would void every grant that the user ever made there. |
| Carry every known revocation into every group | The only way to cover groups that the user was never in. Every direct conversation would carry the logs of thousands of strangers, with their group IDs. |
| The same with short hashes of device IDs | Nobody can verify them, so any former member could ban any device. |
| **Carry the former member's log in a field that counts in no view** | Chosen. Devices already merge known revocations into contacts and rotate with them, so the field only has to inform them. |

These were compared by reasoning; only the last was built. It costs one byte per key event, each former member's revocation
once per group, and at most one more rotation before a membership event. Messages need no rotation for it, so a removed
member still cannot force one.

Carrying logs exposed a way to block a sender: two revocations with 600 KB of cutoffs each merge into a log that fits in no
key event. Logs now have a size limit, and a rotation splits them over several keys.

A member that knows the revocation used to rotate only before its own next event. It now rotates when it sees the grant, which
shortens the time in which unaware members seal for the revoked device. In a group of 690 devices its delay is 2 to 71 s, so
that hundreds of such members do not rotate at once.

## Evidence

The removal check is unchanged, except that a revocation in the new field also binds the device that applied it.
`outdated_contacts.rs` in the simulator's tests has named cases and a generator for this kind alone.

| | Without the fix | With it |
|---|---|---|
| Seed 74389 and three named cases | Violate the promise | Pass |
| The generator | 21 of 100 seeds violate it | 0 of 1,000 |

The generator also found an unrelated defect. Two admins each removed a member and granted it again, concurrently. Each
removal ended the other's regrant, and each was followed by a grant, so neither counted as a cutoff, and the member's whole
history was marked `after_removal`. The last removals now count in that case.

## Looking up revocations

That left groups which the user was never in, and every message of an unaware sender. Seed 557862 produced the first: an admin
sealed a grant, was restored from a backup older than the revocation, and added the phone. Old rosters make both likely.

The revoker now publishes its log where any contact leads, and a granter reads it first
([protocol](../crates/hoska-core/README.md#revocation-lookups)). The alternatives were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Address | An inbox whose seed derives from the public recovery key. It holds an ordinary notice, so no event format or relay changed. | The user ID, which relays see in key requests |
| Content | The whole log, which every holder of a contact can then read | The revocation alone. It cannot be verified without its signer's link, and its signature covers the cutoffs with their group IDs. |
| Reading | Stateless `Read` queries; only verified logs are stored | A subscription: 250 per large group, and anyone's invalid events would stay in the feed |
| An inbox that is too long for the timeout | Grant as if offline, and keep reading while drafts and invitations wait | Refuse the grant. Any member could then ban every user that it knows from new groups. |
| An offline grant | Withhold its invitations, so a revoked device does not learn a new group's ID, and rotate before sealing drafts | Withhold the key event or one wrap. Later events depend on it, an export may have carried it, and members recompute missing wraps. |
| A stolen device's fork fills the log, so that the revocation does not merge | Also store revoked device IDs, and refuse a grant that admits one | Merge the smallest first. Many small forks defeat that. |
| Loss at all three homes | Not repaired. Each sibling publishes once, which covers a revoker that never connects. | A subscription of every device to its user's inbox |

### Evidence

The removal check is unchanged. The new check `admission` fails if a connected granter admits a device whose revocation it can
reach with at most one faulty relay. A script generated scenarios with one revocation, up to three faults and one outdated grant.

| Build | Failures among generated scenarios | Named simulations that fail |
|---|---|---|
| Complete | 0 of 3,000 | None |
| No lookup before the grant | 161 of 300 | Four, and 557862 |
| One path suffices | 5 of 300 | `connected_admin_finds_the_revocation_despite_one_fault` |
| An incomplete holder suffices; or no repetition | 0 of 300 each | `lookup_at_homes_with_empty_disks_…` |
| Drafts do not wait; or invitations do not | 0 of 300 each | `admin_that_granted_offline_…` |

The check covers only the moment of the grant, so the last two rows rest on named cases. At first those passed with the
mutations too: one let the phone go online, which updated its contact, and the other healed its partition too early.

Five assumptions were wrong:

- **Two complete homes settle it.** Completeness covers only reachable relays, so two wiped homes ended a lookup for good while
  the third was down. The repaired test found that. A lookup is now repeated while a holder is unreachable.
- **The device's usual connections are enough.** With five relays split three ways and devices reaching all, the black-box check
  saw a lookup end in 0.1 s and miss a saved revocation. A lookup now dials the relays that its own do not reach, and waits for those
  reads. While a home is silently down, that adds about 1.5 s to a grant.
- **A creator without live siblings need not look up its own user.** It may be revoked itself: 4 of 120,000 seeds, such as 806247.
- **A read can stay on its connection.** When a directly dialed relay also became the edge, its read was no longer advanced, and a
  draft waited 9.6 s. A read now restarts on whichever connection serves its relay.
- **A catch-up through the edge is enough for a revocation,** which shares the wait. A saved event may be missing at that one
  holder. With five copies running on a loaded machine, the runtime test revoked too early in 40 of 240 runs, and in none of 240
  once the wait included the second comparison. One failed dial no longer ends the wait either.

Seed 1062279 showed an older gap. A grant that voided its own authority was refused only for users who lacked the role, so
that a member's revocation would still take effect. The call then reported success for a user who was no longer a member. It is now
refused for everyone, and the contact's revocations are stored in a transaction of their own. Its test exposed a defect of the
lookups: a member's update of another's devices was refused if the lookup had already found that log.

### Cost

HTTP calls on one device with five relays on loopback, commit `668511d` against its parent, release builds without LTO. The
builds alternated for three rounds of four calls, at a load average of 30 to 50 on 32 cores. Medians and ranges:

| Call | Before, ms | After, ms |
|---|---|---|
| Create with one contact | 5.9 (5.0–8.9) | 8.7 (6.3–22.7) |
| Add one member | 5.2 (3.4–8.2) | 7.8 (5.6–15.9) |
| Create with 249 contacts and 684 devices | 209 (181–276) | 256 (192–321) |

The simulator gives the added wait on longer links, one run each:

| One contact (one round trip), ms | 249 contacts, ms |
|---|---|
| 29 | 59 |
| 94 | 140 |
| 148 | 198 |
| 305 | 1,197 |

A relay forwards about 50 of a connection's queries at a time, which adds round trips between relays. Above 150 ms the device
keeps only 64 in flight per connection, so that a 2G uplink still carries messages; a full group then takes four round trips.

## What remains

An admin that cannot reach the revocation still admits the device: it is offline, its lookup times out, two relays fail it, or
the revocation is unpublished or lost. Nothing in its store distinguishes that contact from a current one, so only refusing all
offline grants could prevent it. Given the ciphertext, the device then decrypts:

- the control history, which in a group that its user was never in includes events of devices that knew the revocation;
- the messages of unaware senders until someone rotates. For the admin's own, that needs an export, a LAN peer or a partial lookup.

The removal check still reports the first. No cheap rule closes it. Every holder of a control key would have to know each
revocation that its sealers knew, about any stranger. Tags that are keyed by the recovery key would hide those strangers from most
members, but could not be verified, and encrypted logs would cost thousands of entries per group.
