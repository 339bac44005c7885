# A user who has left is shown as dropped after a void removal

Rank 2. Status: open, not attempted.

**Found by** the simulator, seed 3072000071. The shrunk scenario fails at `442e8fd` too.

**How it shows.** A user leaves. A stale copy of an admin that has demoted itself removes that user, and the user imports the removal. Its device then
shows `dropped` instead of `removed`.

**Probable cause**, from the trace alone: a device on the stale branch reports the removal as void without knowing of the leave, and the recipient
believes that although it has applied its own leave.

**Test.** `open-violations/former-member-is-shown-as-dropped-3072000071`.
