# Beside a LAN peer, an export, a leave and a closure fail

Rank 2. Status: fixed. It was a regression of the fix that makes these calls wait for relays.

**Found by** an independent tester (a model) of the clients.

**How it showed.** With a LAN peer and no reachable relay, each call failed with `conflict` after 12 s.

**Cause.** When the group's redial had failed, the peer confirmed the group, and the writer ended its work. That discarded the redial before the call polled, and the poll started another.

**Fix.** A failed redial is remembered for the waiting calls until the next such call or the end of the outage. Drafts do not use that record.

**Tests.** `closure_is_sealed_beside_a_peer_once_relays_are_unreachable`, and `tests/reproductions/clients/lan_peer_makes_export_and_leave_fail`.
