# A dismissed urgent message raised its alarm again after its sender's restore

Row N45, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients. A restored sender sealed a draft again with a lower counter. The reader
then showed the new copy, unread and with an urgent mark, and hid the one that it had read and dismissed.

Read state is kept by feed sequence and marks by event ID, so both belonged to the hidden copy. Now the copy that becomes the shown
one takes over both (`show_first_copy`). Always showing the first arrival would be simpler, but devices would then list different
event IDs and orders.

`late_messages::unread_count_equals_…` computed its expected count from feed sequences, and so required this bug. It now tracks the
texts that were listed when the user marked the group as read.

Test: `restores::copy_that_comes_first_in_display_order_keeps_the_read_state_and_the_dismissal`.
