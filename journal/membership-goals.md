# Testing the goals of the membership rules

A review found two holes that the random tests and 300,000 simulator seeds had missed
([membership-rules.md](membership-rules.md#holes-found-in-review)). Those tests compare the code with a model of the same
rules, and their backdating devices use the honest authoring code.

`crates/hoska-group/src/tests/goals` checks the goals instead. A coalition of up to three users and the stolen devices of two
honest users authors valid events on any past, forks logs, lists any heads, and withholds what it likes. The honest users
revoke and remove what they see. The coalition's remaining events are then released one by one. Events are not wrapped, and only
one history in 50 is signed and validated, so a history takes about 5 ms.

## Counterexamples

All have one cause: a grant could go from void to live, and nobody can remove a user whose grant is void. They were derived by
reasoning while writing the test. Each is a test in `void_grants.rs` that fails with the rules of 4052a0b, the review's fix.

| Attack | Rule that stops it |
|---|---|
| An admin grants, leaves, and backdates a revocation of the granting device with a withheld head. The leave's past has no revocation, and nobody is left to remove. She releases the head later. | A head counts only in the past of each removal of the authority. |
| The same, but she voids the device's link and later links it again, or cancels the revocation with a link by her recovery key. 4052a0b itself had made the second possible. | A signer is judged by its links in the past of what it signed. |
| A stolen device links an accomplice device, which grants, and revokes it with a withheld head. | The revocations of the signer must cover the head. |
| The two devices revoke each other, with heads that cover withheld grants. Their user has nothing left to revoke. | The same rule: a cycle covers nothing. |

## Counts

`HOSKA_SEED_COUNT=20000 cargo test --release -p hoska-group goals`, with each change made alone:

| Rules | Histories | Violations |
|---|---|---|
| Before 4052a0b | 20,000 | 72 admissions or promotions, and 1 defeated regrant |
| 4052a0b | 20,000 | 49 admissions or promotions |
| Current, but heads outside a removal's past count | 20,000 | 30 of those |
| Current, but a head need not be covered | 20,000 | 28 of those |
| Current, but later links count for a grant | 20,000 | 5 of those |
| Current, but a later recovery link cancels a signer's revocation | 20,000 | 0; only the named test detects it |
| The send rule ignores the state | 3,000 | 958 exposed keys |
| The frontier includes every author | 3,000 | 1,555 forced rotations |
| A removal ends every concurrent grant | 3,000 | 572 defeated regrants |
| Only the last removal's cutoff counts | 3,000 | 1,098 unmarked messages |

## Failures in two million histories

At bb21d03, seeds 0 to 1,999,999 took 19 minutes on six cores, and 12 failed. We read
the first of each kind, so the other nine may have other causes. No history admitted or promoted a user, selected an exposed key,
forced a rotation or unmarked a message.

| Violations | First seed | Cause |
|---|---|---|
| 1 live stolen device | 794200 | The user's membership depended on a grant by the stolen device, which a mutual revocation voided. A key event's author must be live with its logs, so the user could not deliver the revocation. |
| 3 defeated regrants | 870308 | The frontier omitted a removal by a revoked honest device, and the heads of the honest revocation. With those heads but without the removal, a coalition admin was live after the regrant. |
| 8 other members expelled | 103661 | The removed admin had revoked one device twice. The frontier omitted the second revocation and its head, which was then outside the removal's past. That admin can void its own grants anyway. |

The frontier now includes the heads that count for members' revocations, which fixes the last two seeds. Each is a named test.
Including every listed head would let a revoked device force a rotation with each fork of its log.

For seed 794200, a device whose log voids its user's grants sends that log to the remaining members, which rotate with it. Before,
such a group also made the device's later links and revocations fail. `goals` models the notice, and an engine test sends it.

| Other option | Why not |
|---|---|
| The device leaves the group | It would seal an event that the stolen device reads, the accomplice would stay, and in this seed the device is not in the roster. |
| It authors a key on a past in which its user was a member | That key is wrapped for users who have been removed since. |

With both fixes, at 4b0ae65, the same 2,000,000 seeds pass in 7.5 minutes on 16 cores. We ran no others.

The model's recovered devices have their group's events at once. A real one has none until a member adds its contact, which the
threat model lists as a limit.

## Options that we rejected

| Option | Reason |
|---|---|
| Ignore revocations outside the past of the authority's removal | A stolen device backdates a grant and a leave, and its revocation no longer voids the grant. |
| Count a head only in the past of every event that carries the log | Any former member could backdate such an event, and void every grant of an honestly replaced device. |
| Require the signer's revocations to cover the grant, not the head | A later visible grant has the void one in its past, so the honest head covers both. |
| List every grant instead of heads | Contacts would grow by 32 bytes per grant event. |

## Costs and wrong guesses

The new rules void more honest grants; a regrant repairs each case, and the threat model lists them. To keep ordinary use intact, a
revocation lists heads for every device and authority of its user. The test checks that a synced revocation and a removal expel
nobody else. Without "synced", that check failed in 3 of 60,000 histories. In the one that we read, a stolen device's revocation
of its sibling had reached the user's log but not the group, which is a known limit.

In `cargo bench -p hoska-group -- history` on a loaded machine, applying 12,004 events took 0.81 to 0.99 s before and 0.80 to 1.1 s
after, and one view 0.37 to 0.40 ms and 0.36 to 0.52 ms. The noise is larger than any difference.

The test does not cover concurrency between honest users, logs at their limits, `former_logs`, or an authority other than the
author's most senior grant.
