# The leads in tests/reproductions/relay and tests/reproductions/operator that concern relays

| Lead | Result |
|---|---|
| A damaged dependency satisfies its dependents; the damaged mark is lost with a failed commit | Bugs, [fixed](bugs/bad-sector-hides-neighbors.md). The second has no test of its own. |
| Pulls time out on slow links; false completeness after added relays or short silences | Bugs, [fixed](bugs/empty-disk-is-ready.md) |
| Repairs are requested again without regard to pulls in flight | Fixed with the pulls: one repair per peer and topic. A full relay still cannot append a replacement. |
| A failed save of the directory; a relay on an empty disk admits revoked credentials | Bugs, [fixed](bugs/empty-disk-admits-revoked-credential.md) |
| A damaged saved directory is ignored silently, and the sweep uses the installed one | A bug. It is logged, and no sweep runs until a peer has confirmed the directory. No test. |
| Removed relays never learn of their removal | A bug, [fixed](bugs/removed-relays-keep-a-device.md) |
| One topic under many handles | A bug, [fixed](bugs/resubscription-grows-memory.md) |
| `localhost:PORT` listens on every interface; a network file in `credentials/` breaks the list | Bugs, fixed, with tests in `provision/tests.rs` |
| `Restart=on-failure` does not restart after SIGHUP | The unit has `Restart=always`. It was not run under systemd. |
| A network file carries an unpublished directory to the relays | By design, since devices pass directories on. operations.md says so. |
| A sweep moves an event below the `skip` of a pending offer | Open, not reproduced. A late message must arrive while its bucket is being deleted, and miss a home. That home lacks it until the next scan; two copies exist. |
| `cp -r data/log` during compaction misses moved records | Not reproduced. The copy is a valid older store, which catches up like any other. |
| Holes behind a later checkpoint of fjall's journal | Not pursued; 492 random damages did not hit them. |
| The metrics listener has no connection limit | Open. It is unauthenticated, and documented for private addresses only. |
| The rate quota ignores the class | Open. Devices that share a credential share its quota, as documented, and the refusal is explicit. |
| Over 128 slow uploads on one credential evict each other | Not pursued |
