# A message does not reach a member on the same side of a partition

Rank 3. Status: open, partly diagnosed. **Found by** the simulator, seed 4400001569 (`DeliveryDeadline`, at least 27 s late), also at 0b30a5ae.

A partition starts 0.8 s after a message of 16 kB is sealed, under a publish quota and with a relay that omits events. The late member gets the message 0.2 s after the partition ends, so this is a delay.
Until then it keeps comparing, and the replicas that it reaches answer `Equal`. The only device on its side that has the message holds it as `opaque`: its user had been removed, and was added again only under a later event.

Probably the checker counts that device as a source, and the device does not upload the message. That is not confirmed. No scenario is stored.
