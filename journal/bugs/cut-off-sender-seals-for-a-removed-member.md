# A sender that cannot reach a removal seals for the removed member

Row K13, rank 1. Status: partly fixed.

**Found by** the design review of the outbox.

**How it showed.** A sender in a partition, on a LAN without relays, or at an export seals under a key that a removed member has.

**Fix.** Slow relays, one faulty relay and LAN peers beside reachable relays no longer cause it:
[synced-state-survives-a-gap.md](synced-state-survives-a-gap.md).

An export sealed every draft at once, even on a device that was about to connect. It now seals only in groups that are synced or whose relays are
unreachable, and fails after 12 s otherwise (`export_seals_drafts_after_a_removal_that_reachable_relays_have`, `export_seals_drafts_once_no_relay_has_answered`).
In a dead zone, an export with something to seal therefore waits up to 8.5 s, unless the device is in offline mode.

**What remains.** Two histories give a cut-off sender the same input: a removal was saved where it cannot reach, or none was. The second must
deliver, so the first leaks. Waiting would end delivery in every partition, on a LAN and by file.

**Tests.** `side_of_a_partition_seals_once_every_path_has_answered` and `peers_stand_in_only_after_relays_were_unreachable_for_a_while` show when it seals.
`SavedRemovalBinds` is checked in a partition too, whenever the sender reaches a working relay that has the removal.
