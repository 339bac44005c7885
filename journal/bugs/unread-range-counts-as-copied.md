# Relays were complete beside a peer that could not read a part of its log

Three leads, ranks 1 to 3. Status: fixed.

Found through reading by an independent tester (a model) of the operator's tools.

| Cause | Fix | Test |
|---|---|---|
| A report did not mention an unread range, which may have the only copy of any event. | For answers, such a relay counts as absent, and a restarted home needs one report without it. Readiness ignores it, or the operator could never replace that disk. | `empty_disk_is_not_complete_until_it_has_copied_what_a_peer_could_not_read` |
| A full relay never read the range again, and compaction stops there. | It takes the space from its reserve. | `full_relay_reads_a_part_of_the_log_again` |
| Only homes were asked for a damaged event, whose other copy can be on a stand-in. | Every linked relay is asked. | `damaged_event_is_replaced_from_a_stand_in` |

Cost: a home that restarts beside such a relay is incomplete until the range is read or the disk replaced.
