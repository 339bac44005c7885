# A download between two LAN peers fills the member between them

Rank 2. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** A laptop with 12 MiB free has two LAN peers. One opens three files of 12 MiB that the other has sent. The laptop is then sent 3,000 messages in another group. It reports `is_storage_full` and shows only a part.

**Cause.** `forward_request` in `sync/lan/mod.rs`, line 280, fetches what a peer requests from the other peers. `has_space_for_others` guards only the two paths through relays, in `runtime/writer.rs`.

**Runs.** 3 of 3 fail, and the control passes. `cee197a` fails too. `f0017b5` passes, so this is a regression against that release.

Expected failure: `sync/download_between_lan_peers_fills_the_hub`.
