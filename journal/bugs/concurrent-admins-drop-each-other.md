# Two concurrently added admins have each other as dropped

Rank 1. Status: open, not attempted.

**Found by** the simulator, seed 85000247. It fails at `cee197a` too.

**How it shows.** Two devices of the last admin each add an admin at once. One device then leaves and is replaced, and the other updates its user's devices offline.
Each new admin shows itself as a member, and has the other as dropped.

**Probable cause**, from the trace alone: neither can open all of the other's branch. Each sends the other a `Dropped` notice, which is ignored because its sender is not live for the recipient.
Two short scenarios with these steps passed, so the trigger is incomplete.

**Test.** The expected failure `open-violations/concurrent-admins-drop-each-other-85000247`, which is not shrunk.
