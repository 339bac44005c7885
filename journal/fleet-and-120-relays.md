# The fleet, and 120 relays

## The questions for many machines

One machine holds 9,000 sync clients or 2,000 device processes, has no real network, and cannot lose power. So these are open:

1. Does the fleet join at the devices per relay and the ramp of the full run? What do a silent relay (T1) and a zone that is cut off
   and returns (T12) cost, and is the check clean when a relay loses power in the same run? An eighth of the fleet on 9 relays answers that, and sizes the full run.
2. Do 120 relays hold 1.1M sync clients and 60,000 events/s, and does a relay then cost what it costs among 12 (T6)? A tenth of it on 12 relays is both
   the pilot and the comparison.
