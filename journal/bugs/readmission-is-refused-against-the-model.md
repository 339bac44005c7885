# A readmission is refused although the model permits it

Rank 2. Status: open, not diagnosed. **Found by** the simulator, seed 3400002463 at fc2546ce (`BlockerHasExit`).

A dropped member's draft stays queued. The model's `can_restore_user` selects an admin, whose readmission is refused, because "this admin, or the one who added it, has missed those messages too".
It is not known whether the model or the product is wrong, or whether another admin could readmit the member.

It is no regression: of 12 seeds of the whole scenario, 2 failed at 0b30a5ae and 3 at fc2546ce.

**Test.** `open-violations/readmission-is-refused-against-the-model.jsonl`, which is not shrunk.
