# Full stand-ins hide events and fill other relays, and directories stall or regress

Row: four new bugs, ranks 1 and 2. Status: tried.

**Found by** an independent tester (a model) of the relays and the operator's tools.

**Cause.** `iter_stand_ins` drops full stand-ins from routes. Since the fix of K70, they offer their partition to the
next ones, which fill in turn. `descends_from` checks nothing without a history. `receive_directory` does not reset its
assembler.

**Attempt.** The commit "Try keeping full stand-ins in routes", which the next one reverts, passes three of the scripts
and fixes five leads. Relays still fill, perhaps because members upload what a full home lacks. `seed-1000012285` was
0.24 s late, for an unknown reason.

**Tests.** `repro/operator/full_stand_ins_*`, `link_stops_passing_directories` and
`upgraded_network_accepts_outdated_operator_copy`.
