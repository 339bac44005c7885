# Deleting carried events leaves a permanent warning

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the web client. A courier saw "5 messages expired while waiting" for good.

**Cause.** The page showed `status.expired`, which includes the events of groups that the device only carries.

**Fix.** `GET /v1/held/expired` counts those of the device's own topics. The page reads it when the total or a membership changes.
It also counts the held messages whose causes are beyond the 1,000 that it lists, which carried causes could hide. That part has no test.

**Cost.** One scan of the held table per change. A counter per topic would have needed a migration of the gate.

**Tests.** "a carried file is checked, and its carrier learns of the upload"; `tests/reproductions/web/deleting_carried_*`.
