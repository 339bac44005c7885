# Exclusions that a device cannot tell from honest histories

Rows K11, K16, K27, K29, K30, K32 to K34 and K42, rank 2. Status: open.

**Found by** the simulator and by reviews (models). Each has an expected failure in `crates/hoska-device/tests/engine/mishaps/open_standing.rs`. I checked each
argument against the rules, and built no fix for these rows. In each pair the deciding device has the same events, so any rule treats both histories alike.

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
