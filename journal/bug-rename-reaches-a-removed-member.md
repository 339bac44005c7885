# A rename after a reconnection is sealed for a removed member

No row, rank 1. Status: partly fixed.

**Found by** an independent tester (a model) of the sync client.

**How it showed.** An admin renamed a group just after reconnecting. A member whose removal had long been saved showed the new name.

**Cause.** The call sealed at once under the device's last key. Only drafts waited for a sync.

**Fix.** `Device::rename_group` waits until the group is synced, and otherwise fails with an error.

**What remains.** In offline mode, or after no relay has responded for 6 to 9 s, a rename is still sealed at once and uploaded later, so the removed
member can read it. That needs a queued rename, which was not attempted and has no script. Removals, demotions and closures do not wait either.

**Cost.** A round trip, or up to 30 s before the error.

**Tests.** `rename_after_a_restart_is_hidden_from_a_member_whose_removal_is_saved`, `repro/sync/rename_after_reconnection_reaches_a_removed_member`.
