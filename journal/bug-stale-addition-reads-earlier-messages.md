# The joiner of a stale device reads messages from before its addition

Row K12, rank 2. Status: fixed for grants that go through relays; open for files and LAN peers.

**Found by** the random histories of the engine's tests.

**Cause.** An admin steps down and sends. Its stale sibling then adds a user, and the ratification restores the interval since the demotion.

**Fix.** The addition is [queued until the group is synced](bug-grant-sealed-before-its-checks.md). It then fails visibly, because its user is no admin.

**Two histories have the same events if the grant is exported:** the sibling added the user before the demotion and the messages, and the file arrived late; or it did so afterwards. No event orders them, and the author chooses
its clock. Withholding the interval would lose the messages of the honest joiner in the first, whom an admin did add.

**Tests.** `addition_by_a_stale_sibling_of_a_former_admin_gives_no_earlier_message`. Its exported variant in `mishaps/open_grant_bugs.rs` is expected to fail.
