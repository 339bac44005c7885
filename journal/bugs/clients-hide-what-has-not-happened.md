# The clients hid what had not happened

Status: fixed. The cases of the web client were reproduced against 74fb5d5 in Chromium.

| Symptom | Cause | Fix for the whole kind |
|---|---|---|
| Cancel said nothing while the device was stopped, and the message went out later. | One handler hid every `unreachable` error, because background requests fail each second then. | Every button reports its own failure. An unanswered Cancel or Edit says that the message can still go out, and prints the `hoska cancel` that works on a stopped device. |
| A revoked credential showed as "Offline". | The refusal was only in `last_error`, which the next failure of any relay overwrites. | `is_credential_refused` lasts until a relay accepts the device. |
| The list of conversations hid queued and failed messages. | A group's summary had no counts of its outbox. | It counts queued, sealed and failed sends, and failed membership changes. The export's warning uses the count too. |
| A new member of an old group saw "No messages yet". | The device cannot know that, nor can a device that is offline or catching up. | The page says "since you joined" only when it is caught up and holds nothing, and otherwise "on this device". |
| An offline removal looked complete. | The member list is this device's view, and nothing showed what relays had. | Both clients show each removal, revocation and reset as pending until it is binding. The page reads that list after the members, so no refresh has the removal without it. |
| `remove-everywhere` exited with 0 while the user stayed in a group. | It skipped each refusal. | It reads the members afterwards, lists the groups with the reason, and exits with 4. So a refusal of any kind is covered. |

**Rejected.** Keeping a cancellation in the browser and repeating it after the restart would race with the sealing, and would usually lose.

**Decided.** A direct conversation with the user counts as a remaining group, because the user can still write there. A closed group does not, and neither does
one that the caller has left, whose members it does not know.

**Tests.** `web/tests/status.test.js`, and `alerts.rs` among the process tests.
