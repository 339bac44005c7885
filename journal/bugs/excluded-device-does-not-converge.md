# A device's state does not converge after concurrent exclusions

Rank 2. Status: fixed later. The three scenarios are in `regressions`, and [another entry](revived-device-stays-pending.md) has two of the causes.

**Found by** the simulator at `599d5aa`. Each scenario runs copies of a device from backups.

| Scenario in `open-violations` | How it shows | Failing seeds of 16 at `cee197a`, `599d5aa` |
|---|---|---|
| `send-stays-queued-3074100669` | The only other member has left. A device is revoked and revives itself by a reset. Its sends stay queued. | 5, 4 |
| `revived-device-stays-pending-95001754` | A user is removed twice, resets on a revoked device, and is added again. That device stays `device_pending`. | 4, 6 before shrinking |
| `creator-stays-dropped-3095001758` | Two copies of a creator's device leave, and its offline device revokes them. That device shows `dropped`, against the model. | 3, 2 before shrinking |

Seeds 95002876, 3074100446, 3074100468 and 3082000324 also left a send queued, and were not shrunk.
The [final history check](../final-history-check.md) saw a wrong `dropped` on a revived device on real processes, which may be a regression since `cee197a`.
