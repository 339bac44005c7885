# Which exemptions of the simulator follow from a promise?

**Problem.** A review of 74fb5d5 found four places where the checkers had followed the product instead of a promise. The membership mechanisms were being replaced at the same time,
so a checker that mirrored the old ones would have said nothing about the new. All classifications below are model-labelled.

## The exemptions

| Place | Decision | What it showed |
|---|---|---|
| `convergence` asked the product for a mark whenever a chain was incomplete or a cutoff had no entry for the device. | Gone. The model evaluates gaps, bounds and missing entries from `docs/protocol.md`. | No product bug. One of about 300 stored scenarios disagreed, because of our wrong guess: we took a cutoff's `authority` for its author's admission, but that can be a later promotion. |
| `convergence` accepted `device_pending` until another member had admitted the device. | Gone. No promise needs a member's consent. | 5 of 2,000 seeds failed. The one that we shrank was an offline device, and all five passed once a device without a relay was exempt: it knows of its exclusion, and cannot know that no removal followed. |
| It accepted `device_pending` behind a key that excludes the device and that no connected device can open. | Kept. A saved removal binds the device, and may be under that key. | |
| A draft waited for keys that the product's announcements named. | Gone. It waits for the real removals, leaves and revocations that its device can receive and has no wrap for. | Nothing on the old product. The rule needed no change when author proofs replaced announcements. |
| A message that retention may delete has no deadline, unless the relay's index still has it. | Kept. The rule is that of `docs/relays.md`, and the product's answer can only add a deadline. | |

A message's deadline used to start at the send call even if its draft had been rightly blocked. It now starts with the draft's own, which replaced a special case for dropped users.

## Stored violations

| Scenario | Class | Now |
|---|---|---|
| `saved-grant-is-dropped-in-a-partition` | Unavoidable. The remover reaches only the relay that lacks the grant. After the partition, an honest grant before the removal and an accomplice's after it are the same input. Waiting for the other relays would ratify both. | The checker requires that the user is dropped on both screens. A named test requires a queued draft with its reason, the admin's prompt, and every message after a readmission. |
| `senior-ratifier-is-gone` | Unavoidable: the senior admin is slow, or gone. | The same |
| `send-stays-queued`, `draft-of-a-revived-device-waits`, `revived-device-waits-for-a-destroyed-member` | Unavoidable while only an absent device can open the key or admit the device | The draft must name a true blocker. |
| `creator-stays-dropped` | A mistake of the checker. The device is destroyed just after a report that was true for its sender. | Accepted only on a device without a relay |
| `creator-returns-by-an-exported-revocation`, `concurrent-admins-drop-each-other`, `revived-device-stays-pending` | Product bugs | Regressions, since the sealing check and author proofs |

Of the eight other cases of that review, seven passed on the released binary and with the new checkers. `late-behind-a-corrupting-relay-on-2g` is a delay, and was late with one of four seeds.

Each change of the product shifts the draws, and one open violation showed with 3 of 48 seeds. People raised its seed by hand, so the test now tries up to 96.

## New invariants

`docs/testing.md` lists them. Stating that a blocker "has an exit" would test nothing, so the simulator takes the exit: after the final checks an admin makes the call, and the checks run again.

| Found on the first day | Cause |
|---|---|
| A member was granted again by an admin too junior to ratify, and nobody listed or restored its gap (3100000337). | Product; fixed |
| A holder sent only the control key while it was blocked, recorded the request as answered, and withheld the secret for ten minutes (5100000150). | Product; fixed |
| A gap after a removal that stood, and after an accomplice's grant | Our definition. A gap needs a grant that stands or was saved first. |
| A member sealed for a returned creator whose removal a third admin's pending exclusion had voided (5100003076). | Product, a leak; fixed |
| An admin could not readmit while its own leave was queued. | The refusal is explicit, so the checker selects another admin. |

A second model reviewed the new exemptions, and found three too wide. A rejected removal exempted drafts, a held draft had no deadline with two relays down, and the product chose which admin had a remedy.
All three now follow from the model. The last showed only that an admin whom the returned creator has added has no remedy, as intended.

In most histories with a returned creator, no other admin is connected or left, so the only exit is a successor group: 98 drafts in 400 seeds that provoke it, against 11 blockers that a readmission ended.

## The benchmark and the recorders

The benchmark called a missing delivery `RecipientLacksDependencies` whenever its device held any event. Only the sender knows a send's event, and exchanging all events between shards would take about 100 MB each
at peak load. So shards first exchange the missing sends, and then only their events and dependencies.

`check/` and `tests/reproductions/history/load` both derive entitlement from the grants in a key's past, and never from the time of the call, so neither mistakes a queued addition for a sealed one.
The second did report a revocation by a device that an earlier offline reset had excluded. On the same record it had one `revocation` and one `requests` finding before that was fixed and none after, and it still detects its planted leak.

**An admin that an excluded admin has appointed may be refused a restoration.** Seed 3130000031 failed `GapIsRestored`, because the checker demanded one of every admin that had applied the missed messages.
The protocol counts only an independent restoration, and the refusal names who can make one. The checker now accepts that an admin writes nothing if an exclusion objects to one of its grants or their authorities,
and goes on to the next admin. That was wider than the protocol's rule, and a review rejected it. The model now walks from the admin through its granters for each key that lacks the absent user, as the protocol does.
Seed 5122000178 failed `BlockerHasExit` by the same refusal, so that checker uses the same rule. It is still wider in one respect: it takes every key that lacks the user, not only those of the gap.
A second review rejected this version too. It also passed over an admin whose own gap was restored independently, all gaps if one was dependent, and any live grant instead of the restoration's authority.
The third version corrects those four. It follows one authority chain at a time, judges only the keys that the user missed while dropped, and excuses a refusal only if no grant of the admin would do for any remaining gap.
