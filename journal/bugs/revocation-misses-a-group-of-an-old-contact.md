# A revocation misses a group that invited only the lost device

Row K10, rank 2. Status: fixed for grants after the user's upgrade.

**Found by** the check of [mishaps](../membership-mishaps.md).

**Cause.** The grant left no entry in the [sibling inbox](../sibling-inbox.md): its contact is from 0.1.0 and has no sibling key, or the granter exported it and never connected.

**What narrows it.** The granter [looks up the user again](grant-uploaded-late-misses-a-reset.md) once the grant is saved, so the revocation must come after that. An admin also looks up every member once when it
upgrades a store of 0.1.0, and writes the missing entries for those that have a key by then. If the granter never connects, [another member](joiner-is-never-invited.md) looks up the user and writes the entry.

**Fix.** A migrated store publishes its log with a sibling key at its first sync. The lookup for a contact of 0.1.0 then finds that key, and the devices that 0.1.0 has linked since.
It costs one notice per upgraded device, which each later lookup of that user downloads. The rest of this page concerns grants before that, and exported ones.

**Two histories give the revoking device the same events:** nobody has added its user, or somebody has told only the lost device. So it can neither reach the group nor fail with an error. The members likewise cannot tell a
dormant device from a revoked one without asking again.

**Options.** Repeating the lookup before each send would take 250 lookups for a roster of old contacts, and protects only the granter's messages; a timer leaves a window and wakes phones in low-power mode. An entry under the key
of the revocation inbox would show the group's topic to everyone with the contact. A reset finds these groups, and the changelog tells users to hand out new contacts.

**Tests.** `revocation_reaches_a_group_that_adds_an_old_contact_after_…` and `upgraded_admin_finds_a_revocation_…`. Expected to fail: `revocation_reaches_a_group_that_has_added_a_contact_without_a_sibling_key` in `mishaps/open_grant_bugs.rs`.
