# A rename after a reconnection is sealed for a removed member

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the sync client.

**How it showed.** An admin renamed a group just after reconnecting. A member whose removal had long been saved showed the new name.

**Cause.** The call sealed at once under the device's last key. Only drafts waited for a sync.

**First fix, and its faults.** `Device::rename_group` waited until the group was synced, and otherwise failed. Without a relay in reach it still sealed at once.
Another independent tester (a model) found that it also failed as "not permitted" for some seconds after a start, because it counted attempts instead of time.

**Fix.** After that wait, the rename is queued with the additions and leaves, and `queued_rename` shows it. A restore or a saved demotion fails it visibly.
`Engine::rename_group` still seals at once. The simulator calls that, so only the tests below cover the queue.

**What remains.** An export seals the rename, and so does an offline device that has never used a relay (K13). [Removals and demotions](own-removal-reaches-a-removed-member.md) do not wait.

**Cost.** A round trip. While a rename is queued, the group cannot be closed, and a leave waits behind it.

**Tests.** `offline_rename_is_hidden_from_a_member_whose_removal_is_saved`, `offline_rename_of_an_admin_whose_demotion_is_saved_fails`,
`rename_after_a_restart_is_hidden_from_a_member_whose_removal_is_saved`, "a rename without a relay waits visibly";
`tests/reproductions/sync/rename_after_reconnection_reaches_a_removed_member`, `tests/reproductions/clients/rename_is_refused_without_a_relay`.
Expected to fail: `exported_rename_is_hidden_from_a_member_whose_removal_is_saved`.
