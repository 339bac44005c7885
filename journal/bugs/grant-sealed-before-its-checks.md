# A grant or link is sealed before the device knows what is saved

Rows N57, K5, K6 and K8, rank 1, and N63, rank 2. Status: partly fixed.

**Found by** an independent tester (a model) of membership and the simulator. A link that was revoked offline still showed each group; an offline admin added a user to a closed group; a lookup that timed out admitted a reset device.

**Cause.** The events were sealed at the call and uploaded after the sync whatever that showed. A sealed event cannot be withdrawn, because later ones depend on it.

**Fix.** An addition, readmission or promotion is a queued change until the group is synced and its lookup has ended. The key of a link waits for the sync too. The existing checks then see closures, exclusions and revocations.
`Engine::add_members` still seals at once, for programs without relays; the API, the commands and the bindings do not use it.

An offline device that has never used a relay seals at once, because nothing will ever answer it (`relay_contacts`). On a LAN, a peer that a queued grant admits stands in for the group.

**Other options and wrong guesses.** The first version (2a91631, reverted in cc56c91) queued on every offline device. That failed five process tests, and would have broken programs that work by files alone for no gain: their
export seals on the same knowledge. Sealing at once on every offline device would have left N63 and K6 open. Reading that version found four more faults, and each now has a test: the only member could queue a leave behind an addition,
a self-demotion failed an earlier addition (it is refused now), an addition never reached a newcomer who was the only LAN peer, and a link's keyring stayed `unsaved` in a group that had removed the user.
I also dropped queued invitations of devices that were no longer live. The simulator reported them as never delivered, and the queued link makes that unnecessary, so I took it out.

**Cost.** Offline changes show in `queued_changes` instead of the members. Open: an export or a LAN peer seals without relays, and cannot tell a current contact from one whose revocation is elsewhere. An offline removal or rename carries a pending
link. A lookup that ends with only one path still counts as answered. A leave with the recovery key promotes at once.

A member that [takes over an unconfirmed grant](joiner-is-never-invited.md) looks up its users. So a revoked device in an exported addition is excluded once a member has been connected for its turn, even if the admin never connects. Holding
every member's drafts until a confirmation would close the rest for connected senders, but each would then wait for a lookup after every addition whose confirmation is in flight, or 250 lookups after a roster.

So the exporter now [announces](newer-member-misses-a-stale-exclusion.md#announcements) a create or grant that leaves it without a lookup, and only then do members wait for their own. That costs each connected member one lookup per such user.
K6 has no fix: the file has a wrap for each device in the contact, and its bytes are the same whether or not a revocation exists elsewhere.

**Tests.** `saved_revocation_binds_…` in `mishaps/announcements.rs`. Expected to fail: both `exported_addition_shows_a_revoked_device_…`. Passing: `mishaps/queued_grants.rs`; the scripts `membership/link_revoked_before_connection_reads_group` and `membership/offline_admin_adds_to_closed_group`.
