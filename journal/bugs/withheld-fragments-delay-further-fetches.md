# A relay that withholds fragments delays further fetches

Row K60, rank 2. Status: fixed.

**Found by** the simulator: seed 3070009127. Its shrunk scenario was about 10 s late with 4 of 32 seeds.

**Cause.** Fragments and queries have separate work tables. An overdue fragment blocked its connection for fragments only, so the next fetches went there and were answered with offers that the device
could not use. A query's latency includes its fragments, so those fetches became overdue only after 9 s.

**Fix.** Queries avoid a connection that owes an overdue fragment. A query whose answer only such connections offer is overdue, and is hedged by the usual rules.

**Rejected.** Withdrawing the offer counts as a refusal, so an honest stall could exhaust the paths of a fetch.

**Cost.** None was measured.

**Test.** `regressions/relay-offers-events-and-withholds-fragments`, which is late with none of the 32 seeds.
