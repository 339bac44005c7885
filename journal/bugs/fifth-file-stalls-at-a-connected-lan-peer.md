# After 64 MiB, files stall at a connected LAN peer

Rank 3. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** An offline phone opens four files of 16 MiB through a connected LAN peer, and then one of 100 kB. The last takes 26 to 27 s.

**Cause.** `fetch_for_peer` in `sync/client/gateway.rs` counts chunks that have arrived against `MAX_PEER_FETCH_COUNT` for 30 s. `da4cecf5` lowered that limit to 4,096.

**Runs.** 3 of 3 fail, and the control passes. `8ecd8ea2` passes. On `cee197a`, no file crosses at all.

Expected failure: `sync/fifth_file_stalls_at_a_connected_lan_peer`.
