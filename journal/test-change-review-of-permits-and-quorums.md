# Review of the test changes for permits, author proofs, listed invitations and quorums

A model that wrote none of these changes read the diffs since 74fb5d5 for removed or changed assertions, limits, seeds and workloads, and for new exemptions in the simulator's
checkers. The verdicts are model-labelled. It read the relay and simulator diffs whole, and elsewhere the hunks that a text filter selected by removed assertions, numbers and seeds.
It did not review the rewritten `hoska-relay/tests/core/invitations.rs` line by line, the simulator's model, or the benchmark's checker. The sealing check's own changes had another reviewer.

## Not as strict as before, and corrected since

| Change | Finding | Outcome |
|---|---|---|
| `overload::hot_group_that_fills_an_edge_...`: 6,000 sends instead of 3,000 | A raised limit. The reason given is that some sends now stay queued. | Done: its author reports that it passes with 3,000 sealed messages. |
| `completeness::full_fallback_replicas_copy_nothing_...` | It checks one message instead of an empty store, also on a relay outside the replica set. | Done: it asserts exactly the two control events that those relays now get. |
| Simulator: a reverted removal exempts a draft, and makes its blocker true | It counts void removals that the device never had in effect. A revoked phone that could stop a group would pass. | Done: only a removal that stands, may yet stand or has been in effect counts. An engine test has that history too. |
| Simulator: a held draft has no deadline with two relays down or any link cut | Quorums promise evidence in some of those states. | Done: it has one whenever its read quorums are reachable. |
| Simulator: exits are sought among the remedies that devices offer | A device that offers none is counted, and is no violation. | Done: the model decides who has a remedy. |
| Two engine tests of exported additions withhold the inviting key, or no longer export | They hide that an export now makes the admin's own connection invite a revoked device. | Its author fixed the product: an export invites nobody, and both tests have their old steps. |

## Accepted

| Change | Why it is as strict |
|---|---|
| Relay tests with 7 or 8 relays instead of 4 or 5 | Ranks 4 to 6 now store control events, so the fallback under test moves to rank 7. The assertions are the same, and one gained every relay's event count. |
| Four receipts instead of three; other counts of keys, notices and held events | They are exact, and follow from the write quorum and the second key. |
| The joiner's reply with three paused relays passes; the expected failure pauses six | Both cases are kept. |
| An expected failure tries four seeds, and an open violation up to 96 | They only show that a bug still exists. No passing test gained seeds to choose from. |
| Two stored scenarios have new seeds | Those showed the violation under the new format, before its fix. Each scenario also passes with 40 consecutive seeds from the one in its name; the reviewer ran that. |
| Dials per minute: 10 with two of five relays down, instead of 20 | It is exact, and a new case has 30 with three down. |
| A retention helper sends 60 more messages | It secures a precondition that depended on the sweep's phase. No assertion changed. |
| The joiner of a destroyed admin | It required an invitation before the grant. It now requires the join itself within 2 s, before any member could invite. |
| One link notice instead of one per relay; the archive's tests are deleted | The mechanism is gone. The script in which one relay survives is unchanged. |
| A repeated merge waits for its turn | The count is the same, and no key may precede the turn. |
| Compositions are kept apart; `remove-everywhere` fails if the user stays anywhere | The old expectations were the reported bugs. Both texts are still asserted. |
| Two publisher tests use the memory store | Their workloads and assertions are the same. They no longer cover the engine's queries. |
| Simulator: a saved grant's user may be dropped after a partition or without a senior admin | Two histories have the same events there, and the user and the members must show it. |
| Simulator: `dropped` or `device_pending` on a device that ends without a relay | It cannot fetch what would refute that. For connected devices, one accepted state was removed. |
| Simulator: no deadline for a secret before a readmission, or for a draft behind an exclusion that the device cannot open | The promise about removals forbids both. |
| Simulator: a void removal does not hide a user's own message from that user | No secrecy is at stake. |
| Simulator: marks come from the model alone, and unopened removals bind | Both are stricter. |
