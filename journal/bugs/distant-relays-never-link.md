# Relays with a round trip of over a second never linked

Two leads, rank 3. Status: fixed.

Found through reading by an independent tester (a model) of the operator's tools.

A dial had 2 s for the TCP and the TLS handshake together. Each now has that time. One longer timeout would delay every link after a partition.
Beyond a round trip of 2 s a relay still counts as unreachable, and a publish would time out anyway.

Likewise, the 3 s of `cluster status` included the name lookup, and one silent name server takes 5 s. The timeout now starts after the lookup.

Test: tests/reproductions/sync/distant_relays_never_link.py, which CI runs.
