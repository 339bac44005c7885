# One group or a full disk starves the others on a LAN

Row N74, rank 2. Status: fixed.

**Found by** an independent tester (a model) of synchronization.

**How it showed.** With steady traffic in one group, a message in another never arrived. A full device got no urgent
message.

**Cause.** Each `Changed` frame restarted the comparisons at the first topic. A page that the store refused closed the
connection.

**Fix.** A pass over the topics ends before the next begins. Peers and relays share `commit_essential`, which keeps the
control and urgent events of a refused page and suspends only the other messages.

**Cost.** A change waits for the running pass. A device that regains space resumes after up to 5 s.

**Tests.** `traffic_in_one_group_does_not_starve_the_others`, `tests/reproductions/sync/full_device_gets_no_urgent_message_over_lan`.
