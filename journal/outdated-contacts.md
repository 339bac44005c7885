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
| Refuse outdated contacts | Impossible without an online authority. The revoked device has every key that the contact names. |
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

## What remains

A revoked device that an unaware admin admits to a group that its user was never in reads that group's control history,
including events by devices that knew the revocation. It reads none of their messages. The removal check would report this; the
generator above avoids it, and no seed of the general one has produced it.
