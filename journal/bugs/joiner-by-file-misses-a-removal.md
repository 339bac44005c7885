# A joiner cannot open a concurrent removal, and seals for its target

Rows K7 and K8, ranks 2 and 1. Status: fixed, unless an earlier release made the removal.

**Found by** the check of [mishaps](../membership-mishaps.md).

**Cause.** A stale admin's key admits the joiner on a branch without the saved removal, and no key of the other branch has a wrap for it.

**Fix.** Additions and promotions are [queued until the group is synced](grant-sealed-before-its-checks.md), so they follow every saved removal. That replaces the reverted holding of promotions' invitations.

**Two histories give the joiner of an exported grant the same events:** beside its branch there is a key that it cannot open, and no earlier member connects.

1. That key follows a removal.
2. It is a routine rotation, or anyone with the topic has forged it.

Staying silent in the first means staying silent in the second, for as long as no earlier member connects, and lets any former member stop every joiner. [Four variants](../merging-keys.md) of that were rejected. Marking
removals in the clear would show them to relays, and would not stop the forgery. The joiner therefore sends, and the first earlier member that connects opens the removal to it. The same holds for a leave that is exported or has the
recovery key, which cannot wait.

That argument assumed that the remover publishes nothing else. A signed [announcement](newer-member-misses-a-stale-exclusion.md#announcements) tells the two histories apart, and the joiner now waits in the first.

**Tests.** `offline_promotion_follows_the_saved_removals` and `mishaps/announcements.rs`.
