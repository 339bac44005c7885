# A stand-in never saved a reply to a long thread

Row N14, rank 2. Status: fixed.

Found by an independent tester (a model) of the relays. With two full homes, a reply to 80 replies of 50 KB stayed `sealed`.

## Cause

A pull fetches ancestors one by one and keeps them until it reaches the root. At 2 MiB it gave up and discarded all, and every retry began at the same parent.

## Fix

Beyond 2 MiB a pull keeps only the IDs, and requests each event again once its dependency is stored. A higher limit would only have moved the failure.

## Cost

Those events travel twice, with a round trip each. A pull still ends at 65,536 waiting events, which bounds what a dishonest peer can make it keep.

Test: `stand_in_saves_a_reply_to_a_thread_that_exceeds_the_memory_of_a_pull`.
