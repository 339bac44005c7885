# A former home deleted the current epoch before the handover

Row N4, rank 1. Status: fixed.

Found by two independent testers (models), of the relays and of the operator's tools. With retention, three drained relays deleted 20 messages of
a quiet group an hour before the new homes started.

## Cause

A relay that is no home never gets the next key, so it expired by age alone, from the moment at which it adopted the directory.

## Fix

It now deletes a topic's copies only while two homes have confirmed its scan and all changes of that topic. It remembers the topics that a sweep has kept, and sweeps them when they are confirmed.

The prototype needed a longer test of stand-ins: homes copied the expired messages back before the stand-in could delete them, and kept them for another period. A home
now leaves out what the other relay has stored for a whole period in an epoch that the home has expired, so that test is unchanged.

## Cost

A stand-in whose homes stay full keeps its copies.

Test: `former_homes_keep_the_current_epoch_until_the_new_ones_have_it`.
