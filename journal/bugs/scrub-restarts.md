# The scrub of a quiet relay started over at each restart

Row N18, rank 3. Status: fixed.

Found by an independent tester (a model) of the relays: a damaged record stayed for as long as restarts came sooner than a pass.

The position of the scrub and the store's time are single rows, which never filled the buffer of 2,048 rows, and nothing wrote it at exit. The holder now
writes it every 10 s and when it stops. That costs one small write without fsync per 10 s on an idle relay.

Test: `position_of_the_scrub_survives_a_clean_stop`.
