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

Seed 2056000464 shows the [wait that remains](revived-device-acts-on-its-old-view.md) while no other member connects. It is in `open-violations`.
