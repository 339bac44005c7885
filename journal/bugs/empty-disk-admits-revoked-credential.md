# A relay on an empty disk admitted revoked credentials

Row N106, rank 2. Status: fixed.

Found by an independent tester (a model) who followed up a lead. A relay with a new disk and no reachable peer used its first directory, and signed a receipt for a revoked device.

## Fix

A relay that starts without a saved directory refuses devices with `Unavailable` until a peer has shown a directory that is not newer than its own. It saves none before that, or a second start would trust it.
A `publish` does not count, because any credential can send an old directory. Writing the directory beside the key would not cover a replaced machine.

A failed save of the directory, which was a lead, is now repeated every second.

## Cost

The first relay of a new network serves devices only once a second one runs. Two relays on empty disks confirm each other, since they cannot be told from a new network; the next link corrects them.

Test: `relay_on_an_empty_disk_admits_no_device_until_a_peer_has_shown_its_directory`.
