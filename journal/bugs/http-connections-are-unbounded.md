# The metrics listener had no connection limit

New in this round, rank 3. Status: fixed.

Found through reading by an independent tester (a model) of the relays.

Idle connections could take the descriptors that are reserved for the store. The listener now keeps 32 and closes the oldest.
Refusing new ones instead would let idle clients block health checks.

Test: `excess_http_connections_close_the_oldest_ones`.
