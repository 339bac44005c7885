# Steady LAN traffic keeps a connected device from confirming its group

Row: new, rank 1. Status: fixed.

**Found by** an independent tester (a model) of recorded histories, with a LAN mesh.

**How it showed.** An admin on a 600 ms link, whose LAN peer sent two messages per second, was never caught up. It never replaced its provisional
cutoff, so a saved urgent message stayed marked for everyone.

**Cause.** A round proves two things: that the device has what the holder has, and that the holder has what the device has. An import
falsifies only the second, but discarded the whole outcome, and outdated the running rounds. With imports less than a round trip apart, no round counted.

**Fix.** `Reconciler::record_import` keeps the outcomes, marks them as having a surplus, and requests a further round on each path. That also
ended two faults of [the status](caught-up-and-unsaved-imports.md).

**Cost.** An import repeats the rounds of every path that has one, and not only of two.

**Tests.** `steady_imports_do_not_keep_a_group_unconfirmed`, `tests/reproductions/sync/lan_traffic_keeps_saved_messages_marked`.
