# An address family that passes only TCP's handshake is not avoided

Row K81, rank 3. Status: fixed.

**Found by** the design review of [address families](address-families.md), and shown by a script.

**How it showed.** Relays had an IPv6 and an IPv4 address, and IPv6 accepted connections and carried nothing. A device had no connection after 30 s.

**Cause.** Only TCP's handshake was raced, and every attempt started with the same family.

**Fix.** After a connection without a TLS handshake, the next attempt to that host starts with the other family. A completed handshake keeps its family.
A host without a history follows the latest outcome of any other. Devices, links between relays and the operator's commands share this.

**Rejected.** Racing TLS itself would double the handshakes at relays that are only busy.

**Cost.** After a slow handshake, a process may stay on its resolver's second family.

**Tests.** `family_changes_until_a_handshake_completes`, and `repro/operator/silent_address_family_is_not_avoided`.
