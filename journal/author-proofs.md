# Author proofs on key and membership events

## Problem

A device that is admitted on one branch cannot open a concurrent one, so it cannot see a removal there. Blocking on every unopened key was
rejected, because anybody can forge one. A separate notice, the announcement, therefore said that a key hides a removal, and counted only while
its sender was live. Excluding that sender ended the block and not the removal: a recovered device that revoked its lost phone sealed for a member
whom the phone had removed (`tests/reproductions/membership/recovered_device_misses_its_lost_phones_removal`, 3 of 3 runs, also from a file). Each earlier fix had
added a kind of announcement or an exception.

## Decision

Each key and membership event carries a signature that every current and former member can verify, and a flag for exclusions. An excluded signer
counts until its final cutoff, and a blocked device authors no final cutoff. So whoever settles a signer has opened every exclusion that this signer had saved.

| Option | Result |
|---|---|
| Believe the announcements of revoked devices | A thief could block the group for good. |
| Write each removal's key to recovery inboxes | Built earlier. It misses a removal that is saved after the recovery's one read, and an offline reset. It stays, because it avoids a wait. |
| Control events that every branch can read | A secret of an unknown concurrent joiner is known to the removed member too. |
| **A proof under a key from the create event** | Chosen. It reveals the author and one bit, and only to former members. |

## Where the first design changed

| First design | Counterexample or reason | Now |
|---|---|---|
| The signer must be in the view of the key's dependencies | That view gives no protection: an excluded signer chooses the dependencies. It also costs an evaluation per key. | The signer is live or has no final cutoff. That reuses the rule for late messages, which covers strangers, void links and void grants. |
| A removal blocks if its branch starts at an authenticated key | The first key can be that of a settled signer, with a live member's key on top of it. | Any authenticated event in the removal's past counts. One pass in each direction finds them. |
| The padding is not specified | A former member has the proof key. It could pad a grant again, which gives a valid event with another ID and so another seniority. | The signature covers the padding. |
| The proof uses the header's nonce | All proofs share one key, and a key event's nonce is not hedged. Two copies of a virtual machine would reuse an AES key. | The nonce is a hash of the header and ciphertext. |
| A key's proof has every revocation log | Logs of 512 KiB would be in the event twice, and an inflated log would prevent rotations. | 64 KiB. A key whose log does not fit has the exclusion flag instead. |
| A blocked device authors no ratification | `removed_creator_does_not_stay_after_its_remover_has_left` failed: the creator leaves only after it has ratified its own resignation, and another member's leave blocked it. | It defers only ratifications for a blocking signer, or of a grant that a blocking key follows. |
| A dismissal names the blocking keys | The forger could put a new key on an authenticated ancestor each time. | It names the authenticated ancestors too. A later removal by a live signer still blocks. |
| (My own first version) A signer counts unless it has a final cutoff | A user's cutoffs apply to any device ID. So any former member could sign in the name of a user who had just left, and keep admins from cutting that user off. | The signer must be linked. |
| A blocked device authors no final cutoff | A removed signer could add a key after each dismissal, and would never get its cutoff. | Its events that arrive during the wait still block sends, but no decision. |
| A reactivated device ignores unopened keys that have a proof | Two tests failed: it showed itself as a member beside a hidden removal. | See [the reactivated device](bugs/revived-device-stays-pending.md). |

Verdicts are stored per event, so a send costs one indexed query, and a block outlasts the expiry of the held events.

## Cost

| Event in `vectors.json` | Bytes before | Bytes now |
|---|---|---|
| A key for two devices | 513 | 728 |
| A removal | 308, and an announcement | 904 |

Removals, leaves, promotions and revocations no longer have an announcement. While both were sent, for one commit, the stored simulation
`lookup-times-out-on-a-slow-link` was late with 2 of 4 seeds. It passed with 12 of 12 without them.

Former members learn which device makes each rotation. A malicious member can block a group until an admin removes it and dismisses its keys.

## What remains

- An exclusion under a key of an earlier release has only its announcement, which still stops counting when its sender is excluded.
- A removal that is saved only after its author's final cutoff blocks nobody. It is void by then, and its target is dropped rather than removed.
- A former member's flood of signed exclusions grows the store. It could also displace the proof of a removal, until [that bound was removed](bugs/flood-hides-a-removal-from-a-joiner.md).
- A former member can sign a false exclusion under an honest key that a joiner cannot open. The joiner then waits until a holder of that key connects.
- If no holder of the key returns, only a dismissal or a successor group ends the wait.
