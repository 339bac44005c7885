# A file does not cross the member that joins a LAN to the relays

Row: new, rank 1. Status: fixed for files, unless the connected member has deleted them or has little space.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A phone had only a connected laptop as its peer. It got a remote member's message, and no chunk of its file. Remote members could not download the phone's files either.

**Cause.** Chunks travel only on request. The laptop passed a peer's request only to other peers, and answered a member's broadcast only from its store.

**Fix.** It fetches from relays what a peer reports as missing, at the lowest priority and with a backoff of up to 30 s for each ID. It fetches from its peers what a member's broadcast
names, and uploads that like any import. No frame changes.

**Rejected.** Registering the IDs in the gate would let a peer grow the store, and would restart the hop count, so that every device of a mesh stored the file.

**Cost.** The connected member downloads or uploads, and stores, files that its user has not opened.

**Regression.** Another tester (a model) filled a laptop with 12 MiB free that way, and it then refused its own messages. A member now passes requests between the two sides only while it has 96 MiB free:
`connected_peer_with_little_space_fetches_no_file_for_others`, `tests/reproductions/sync/lan_peers_download_fills_the_gateway`.

**Open, not attempted.**

| Case | Cause | Expected failure |
|---|---|---|
| A file that the member has deleted does not cross it. | A deleted chunk counts as known, so it is neither served nor fetched. | `file_crosses_a_connected_peer_that_has_deleted_it` |
| A remote sender lacks the phone's acknowledgment. | No LAN route leads to a remote inbox, and the member cannot authenticate that notice, so it may not upload it. | `acknowledgment_crosses_a_connected_peer` |

**Tests.** `connected_peer_fetches_a_file_from_relays_for_a_device_on_its_lan`, `connected_peer_uploads_a_file_from_its_lan_for_a_remote_member`,
`tests/reproductions/clients/file_does_not_cross_a_connected_lan_peer`.
