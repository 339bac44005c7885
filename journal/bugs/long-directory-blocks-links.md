# A long directory kept links down and stalled slow devices

Row N10, rank 2. Status: fixed.

Found by two independent testers (models), of the relays and of the operator's tools. With 29,000 revocations (930 KB), a restarted relay had none of its 7 peers after 75 s.
With 2,500, any change delayed an urgent message on 56 kbit/s by 22 s.

## Cause

The whole directory was one frame ahead of everything else: the first of each link, even between equal versions, which had to arrive within 2 s, and one on each device connection at each change.

## Fix

The operator only appends revocations, so a directory travels as its other fields, its signature and its last eight revocations. The receiver fills in its own, requests what is
missing in pages of 128, and verifies the existing signature (`hoska-wire/src/directory_transfer.rs`). If that fails, it starts once from index 0. One request at a time paces the transfer without any scheduler. A link of a listed key
is admitted at its first page, and has the ordinary timeout. The restarted relay now has its 7 peers after 1 s.

## Cost

The device protocol is version 4. A device that lacks all 30,000 revocations needs 235 round trips on each connection, and starts over if that is closed.

Tests: `long_directory_delays_no_link_and_reaches_relays_over_slow_ones`, `device_gets_only_the_revocations_that_it_lacks`, and the unit tests of the assembler.
