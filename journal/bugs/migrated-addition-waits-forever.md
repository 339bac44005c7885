# A queued addition of an early store is never sealed

Status: fixed.

**Found by** `tests/reproductions/operator/running_network_upgrades_without_loss.py`, run with the binary of each format commit. The fixtures have no queued addition, so they could not show it.

| Earlier binary | Store | Before the fix | After |
|---|---|---|---|
| `9a82dee` | 1 | It seals an addition at once, so the new member reads the admin's queued draft. The changelog lists that limit. The other checks pass. | Not run: it lacks routes that the script has used since |
| `6391715`, `f0017b5` | 2, 3 | The addition stayed queued with the blocker `incomplete_lookup`, on a connected device, until the timeout of 60 s | Passes |
| `442e8fd`, `cee197a`, `74fb5d5` | 4, 5, 6 | Passes | Passes |

**Cause.** The sealing check takes a queued grant without a row in `unsaved_grants` for one whose lookup has not ended. Only that row requests a lookup, and the table came with version 4.

**Fix.** Opening a store adds the missing rows. A migration script cannot, because the contacts are encoded in a blob, and a store that 0.2.0 has migrated can lack them too.
Treating a missing row as a complete lookup would have let the addition admit a revoked device.

**The script can fail.** It did with every relay's disk erased, with a queued file deleted, and with a live device in place of the revoked one.
