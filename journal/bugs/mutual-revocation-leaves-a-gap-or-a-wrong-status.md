# A mutual revocation leaves a gap or a wrong status

Rank 2. Status: open, causes not diagnosed. **Found by** the simulator at fc2546ce. In both seeds, the creator's two devices revoke each other, one of them
has a forked backup, and the creator ends with no live device. Neither replay shows a leak or the loss of a saved message.

**Seed 2400003038 (`GapIsRestored`).** A revoked device of the creator has left the group, and the model still has the creator as a member. It counts a gap for
the creator, but an admin's `restore_absent_users` seals nothing. No device of that user could receive the messages, so the checker may be too strict.
It was not tested whether a recovered device would lack them. It is no regression: 18 of 24 seeds of the scenario fail, both at 0b30a5ae and at fc2546ce.

**Seed 4400003246 (`StaysOrIsTold`).** A wrong status. During a partition, a revoked device of the creator adds an admin. The other admin drops that user, and sends
`Dropped` notices. The new admin's device applies them, but never the other admin's concurrent branch. It still shows that it is a member, and seals a rotation and a cutoff.
It was not tested who could read its messages, or whether a readmission corrects it. Of 26 seeds of the scenario, 1 fails at fc2546ce and none at 0b30a5ae,
which neither shows nor excludes a regression.

**Tests.** `open-violations/gap-of-a-creator-without-devices-is-not-restored.jsonl` and `open-violations/dropped-admin-shows-that-it-is-a-member.jsonl`, which are not shrunk.
