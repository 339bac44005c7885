# An address family that passes only TCP's handshake is not avoided

Row K81, rank 3. Status: fixed.

**Found by** the design review of [address families](../address-families.md), and shown by a script.

**How it showed.** Relays had an IPv6 and an IPv4 address, and IPv6 accepted connections and carried nothing. A device had no connection after 30 s.

**Cause.** Only TCP's handshake was raced, and every attempt started with the same family.

**Fix.** After a connection without a TLS handshake, the next attempt to that host starts with the other family. A completed handshake restores the resolver's order.
A host without a history follows the latest failure of any other. Devices, links between relays and the operator's commands share this.

**Rejected.** Racing TLS itself would double the handshakes at relays that are only busy.

**Failed attempt.** At first, a completed handshake kept its family. An independent tester (a model) of the relays showed that the handshake's small packets pass a broken MTU.
A device that had lacked IPv4 for 3 s stayed on such an IPv6 path, and sent no message of 3,000 bytes in 75 s.

**Cost.** While the resolver's first family is silent, each reconnection first tries it again. A first family that passes TLS's handshake and drops large packets is not avoided.

**Tests.** `family_changes_until_a_handshake_completes`, `tests/reproductions/operator/silent_address_family_is_not_avoided`
and `tests/reproductions/sync/device_keeps_an_address_family_with_a_broken_mtu`.
