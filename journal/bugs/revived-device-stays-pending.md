# A revived device stays pending, or stops waiting too early

Rank 1. Status: fixed, unless the device that can open the exclusion is gone.

**Found by** the simulator.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 3052001116 | The only admin reset on its revoked device, and was `device_pending` for good, with both devices connected. | Only the sibling could open the revocation, and the reset had excluded it. | A device that a reset excludes sends the control keys of its heads to the kept devices that the group has had. One that then finds no other member admits itself. |
| 3047000443 | The same, but that sibling was offline for good. | The checker demanded an end of the wait, although the unopened key can hide a removal. | The checker allows the wait while no connected device can share that key. |
| 1047000596 | A revoked device showed `device_pending`. | It found its revocation in a contact of its own user, and did not merge that into its log. | It merges it. |
| 3052002668 | A revived device authored a demotion on its old view. | A report of its removal had replaced the state `device_pending`, on which the refusal depended. | The refusal ignores notices. |

**Rejected.** Sharing only once the group has admitted the device: the excluded sibling cannot open that admission. Sharing without the self-admission would have stranded the only member of a group.

**Cost.** The excluded device cannot sync the group, so it shares without a sync. A device that was kept and revoked again can get control keys, all from before the reset.

**Tests.** The last three of `mishaps/revived_devices.rs`, and the scenarios of these seeds in `regressions`.

## After author proofs

[Author proofs](../author-proofs.md) tell whether an unopened key hides an exclusion, and whether a member wrote it. They fixed none of four stored scenarios by themselves.

| Seed | Cause | Fix |
|---|---|---|
| 2056000464, 53001029 | The device had opened every key, but only another member could admit it, and all were gone. | It carries its own reset once it is synced with relays and holds no authenticated key that it cannot open. |
| 3074100669 | The only member's device held a key of an offline copy, with only a cutoff under it. | A sole member waits only for a key that hides an exclusion. |
| 95001754 | A member had admitted the device, which held a key of a copy that never uploads. | After another device's admission, only a key that hides an exclusion counts. |

I first let every key without a hidden exclusion pass. A device that has carried its own reset would then ratify without the additions that it cannot open, and drop their users.
So it still waits in that case, for a member or for the sibling that has those keys. All four passed with 6 seeds each, and the last with 56, under the checker that allowed no draft to stay queued.
