# A sweep hid a late message from a pending offer

New in this round, rank 2. Status: fixed.

Found through reading by an independent tester (a model) of the relays.

A deletion moves the last event of a bucket to a lower position. A late message that arrived during the sweep then preceded its offer,
so the third home confirmed the offer without it. The sweep now offers the bucket again from the new position.

Test: `late_message_that_a_sweep_moves_is_offered_to_the_home_that_lacks_it`.
