# A suspended admin stays dropped while the only senior admin is away

Rank 2. Status: unavoidable; the user is told and can be readmitted.

**Found by** the simulator, seed 65002280.

**How it shows.** A phone adds an admin, and its stale sibling leaves. The only connected admin is junior to the new one, who stays dropped.

**Cause.** A ratification closes its exclusion, so a junior admin leaves it to one who can revive the admin grant. No event shows that this one is gone.

**A prototype** let the junior decide at once and grant the user again. The scenario passed. But a new grant is a new authority: if the suspended admin had removed someone, that removal stayed void
even after the senior admin's return, and its target was offered for readmission. `junior_admin_leaves_a_suspended_admin_and_its_removal_to_the_senior_one` shows that.
A timeout has the same result whenever the senior admin is only offline. Readmitting without closing would admit every accomplice that the excluded admin backdates meanwhile.

So the device waits. The junior admin sees `dropped_count`, and a readmission restores the role and the messages.

**Test.** `unavoidable_drops.rs` in the simulator replays `regressions/senior-ratifier-is-gone-65002280`, and checks the notice, the prompt and the readmission.
