# `/ready` was 200 while nothing could be saved

Row N16, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. With two of three relays full, the third reported ready.

Readiness counted the responsive holders of each partition, and routing counted those with space. Both now use
`Route::count_writable_holders`. It has no cost.

Test: `relay_is_not_ready_while_too_few_relays_have_space`.
