# The dialing relay did not report a protocol mismatch

Row N19, rank 3. Status: fixed.

Found by an independent tester (a model) of the operator's tools. Only the accepting side counted and logged a mismatch, and release 0.1.0 does neither.

The dialing side now reports the alert `no_application_protocol` through the same function.

Test: `relay_counts_a_peer_that_refuses_its_protocol_version`.
