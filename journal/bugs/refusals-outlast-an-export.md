# A device that the relays refuse fails its first export after a start

Rank 2. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** Revoke the credential of a stopped device in a network of 12 relays. Start it, send a message and export. The export fails with `conflict` after 12 s, and a second call succeeds. With 3 or 12 relays, the first message to a LAN peer takes 11.5 to 12.7 s.

**Cause.** `follow_outage` in `sync/client/sealing.rs` restarts its wait at each relay's first refusal, and extends it over that relay's retry. The sum can exceed the 12 s for which an export waits.

**Runs.** 4 of 4 fail with 12 relays, and 1 of 2 with 3. The control passes. `cee197a` fails too, and `f0017b5` passes.

Expected failure: `sync/refused_device_cannot_export_after_its_start`.
