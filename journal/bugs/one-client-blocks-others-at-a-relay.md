# One client could take a relay's memory, or block others

Three leads, rank 3. Status: fixed.

Found through reading by independent testers (models) of the relays and the access guards.

| Cause | Fix | Test |
|---|---|---|
| Any credential could buffer 2 MiB in each of 16,384 operator requests. | It may have 16 in progress, and further ones are refused. | `unfinished_operator_requests_of_a_credential_are_limited_and_block_no_other` |
| Sixteen idle strangers kept a new relay from introducing itself. | A further link replaces the one that has been silent longest. | `idle_strangers_do_not_keep_a_new_relay_from_introducing_itself` |
| A credential's quota ignored the class, so chunks got the urgent events of other devices refused. | Control and urgent events may borrow two seconds of quota. | `chunks_that_exhaust_a_shared_quota_do_not_get_urgent_events_refused` |

Cost: a sender that misstates its class has a burst of four seconds instead of two. The sustained rate is unchanged.
