# A user who has left is shown as dropped after a void removal

Rank 2. Status: fixed.

**Found by** the simulator, seed 3072000071. The shrunk scenario fails at `442e8fd` too.

**How it shows.** A user leaves. A stale copy of an admin that has demoted itself removes that user, and the user imports the removal. Its device then
shows `dropped` instead of `removed`.

**Cause.** A device on the stale branch reports the removal as void without knowing of the leave, and the recipient
believes that although it has applied its own leave.

**Fix.** Only an entry of the user's own log can void a leave. So a device ignores a report of a void removal if leaves by its live devices have ended every grant in that report.

**Cost.** None. A stale report can still outweigh another user's valid removal, because the recipient cannot tell which removal it is about.

**Test.** `regressions/former-member-is-shown-as-dropped-3072000071`.
