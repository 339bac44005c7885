# A relay with a new disk stayed on its first directory

Row N9, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. The relay's first directory listed only retired relays. The current ones had higher IDs, and never dialed a lower ID that had once had a link.

They now dial it every 5 s while it has no link. The interval is longer than the lower ID's 250 ms because two simultaneous dials can close each other's links, which costs another dial.

Test: `relay_that_has_lost_the_directory_with_its_disk_is_dialed_by_those_that_it_does_not_know`.
