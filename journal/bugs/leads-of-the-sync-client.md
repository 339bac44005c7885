# Four small errors of the sync client and the gate

Row: new, rank 2 and 3. Status: fixed.

**Found by** independent testers (models), the first three by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An expired event never returned, although its dependency had arrived. | Its root kept its age, so the next poll abandoned it without a request. | The lifetime restarts with the requests. | `expired_event_is_requested_if_its_dependency_arrives_before_its_waiters_expire` |
| On a device with an old orphan, the delays of reviews, merges and requests ended at once. | Up to five minutes of connected time were reported after the delay had been set. | That time is reported before arrivals and a group's work, at most once per second. | `connected_time_is_reported_before_an_arrival_can_start_a_delay` |
| `is_caught_up` stayed true without an edge. | A stall hid the edge and kept the flag. | It needs a connection. | `device_without_an_edge_is_not_caught_up` |
| A rename was "not permitted" for seconds after a start in a dead zone. | Its attempts waited for a catch-up, which returns at once before relays count as unreachable. | Twelve attempts, a second apart | `tests/reproductions/clients/rename_is_refused_without_a_relay` |

**Cost.** One more commit per second on a device that has an old orphan and receives events. A rename that no relay confirms fails after up to 22 s instead of 11.
