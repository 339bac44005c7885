# Acknowledgments depended on arrival order

Row N58, rank 2. Status: fixed.

**Found by** four independent testers (models), of membership, histories, clients and field use.

**How it showed.** A delivered urgent or direct message stayed "not yet delivered" if the recipient had a new device, if the sender was
restored from a backup, or if either had left.

**Cause.** An acknowledgment counted only if its message was stored and its device was in the current roster when it arrived, and was settled
either way. A recipient acknowledged only if the author was live when the message was applied.

**Fix.** A device counts if it can have got the message's key, which no later event changes. An acknowledgment that does not count yet is stored, and
evaluated again when its message or a change of the group arrives. A recipient acknowledges each message that is not marked `after_removal`, also
when a mark is lifted. A revoked device gets one too: an independent tester (a model) showed that a device which a reset revives otherwise lacked
them for good (`tests/reproductions/membership/urgent_message_of_revived_device_is_not_acknowledged`). The notice is not held in the gate: it names up to 4,096 messages, and one lost message would block the others.

**Cost.** Up to 65,536 stored rows. A flood from a stranger can displace them, which loses receipts and forges none. A revoked device can acknowledge
the messages that it could read. Acknowledgments that earlier releases discarded stay lost.

**Other notices.** Invitations, key shares, logs and drop notices were already stored until their events arrive. Labels, dismissals and
secrets are ignored once their sender is revoked, which is intended. [Withdrawals](withdrawal-precedes-its-notice.md) had the same fault.

**Tests.** The `acknowledgment_*` tests in `mishaps/notices.rs`.
