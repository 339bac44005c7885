# Exclusions that a device cannot tell from honest histories

Rows K11, K16, K27, K29, K30, K32 to K34 and K42, rank 2. Status: open; tried without success, except K27 and K42, which have no prototype here.

**Found by** the simulator and by reviews (models). Each has an expected failure in `crates/hoska-device/tests/engine/mishaps/open_standing.rs`.
In each pair the deciding device has the same events, so any rule treats both histories alike.

| Row | One history | The other | The outcome, and what the user sees |
|---|---|---|---|
| K11 | An admin adds a user, the grant is saved, and a device that lacks it removes that admin. | The removal comes first, and the admin saves the same grant before the remover's sync. | The grant stands, because the other choice ejects honest members at every stale removal. The window ends at the remover's sync, for which a connected call waits. The feed has the grant and the ratification. |
| K16 | The owner hands a group over on its phone, and resets later. | A thief does so on the same phone. | The handover stands. Otherwise any former creator could take a group back and read on. The owner shows `removed` and keeps its messages. A reset does undo revocations and a full log. |
| K27 | The only holder of the keys is slow. | It is gone. | The device waits as `device_pending`, and the ciphertext stays on relays. Wrapping every key for the recovery key would avoid the wait, but that key cannot be revoked, and would open all later messages without any member's consent. |
| K29 | An admin adds a user on the other side of a partition, before its removal. | It adds an accomplice there afterwards. | The user is dropped and told, and its drafts wait. A readmission restores its messages and lifts its marks. Deciding at the heal instead would extend K11 over the whole outage. |
| K30 | The successor is slow. | It is gone. | Messages flow and nobody changes members. A second successor needs a timeout that any member could claim, and would then remove the others. |
| K32 | An ancestor that a joiner may not read is valid. | It is not. | Older members reject the thread, with a `rejected` entry. The joiner cannot check it without reading it. Applying replies to rejected parents would break "dependencies first". |
| K33 | An admin removes a member before its own removal, and the event is delayed. | It makes the same event afterwards on its old view. | The member is dropped and told. Honoring the removal leaks nothing in the first history, and a readmission loses nothing in the second. |
| K34 | A member's message under an old key was saved before the decider joined. | The removed member writes it afterwards under that key. | It is not marked, and sorts by that key. The decider may read neither. |
| K42 | A user starts a direct conversation, and the other has none. | The other has just started one, whose invitation is in transit. | Both groups stay, and no message is hidden. Both users then select the lower ID. A common ID is impossible, because a group's ID is the hash of its signed create event. |

## Prototypes

Each ran against 483 tests of the engine, without the random histories. None was kept.

| Row | Prototype | Its expected failure | What broke |
|---|---|---|---|
| K11, K84 | The remover rejects each grant that arrives after its removal. | Passes | 10 tests, such as `offline_removal_of_an_admin_loses_nothing` |
| K16 | Any known exclusion of its device disowns a resignation. | Still fails | `creator_who_has_left_does_not_return_by_replacing_its_phone`, and a test of K3 |
| K29 | A grant that no ratification has seen opens its exclusion again. | Passes | 15 tests, such as `backdated_grant_gets_no_key_before_or_after_the_decision` |
| K30 | Any member may succeed. | Passes | Two tests of which member succeeds. Whoever connects first would get the group. |
| K32 | The gate accepts a rejected dependency. | Passes | Two tests of the gate, such as `rejection_propagates_to_held_and_later_dependents` |
| K33 | An admin readmits the target of a rejected removal unasked. | Passes | `delayed_removal_by_a_former_admin_keeps_its_target_from_reading`, and 10 other tests |
| K34 | A cutoff exempts no epoch before its author's admission. | Passes | `admin_who_joined_later_does_not_mark_a_history_it_could_not_read` |
| K34 | An admin who joined earlier adds its own final cutoff. | Still fails, because the message precedes that admin's sync | Nothing. It would end the window at that sync, but an upgrade would repeat old cutoffs, and mark the saved messages that relays have lost (N15). |
