# The full fleet

## The questions for many machines

One machine holds 2,000 device processes or 9,000 sync clients, has no real network, and cannot lose power. It reproduced neither failure of [the previous runs](fleet-and-120-relays.md).

1. Does an eighth of the fleet now stay within ten seconds when a zone is cut off and returns? That run is also the pilot of the third.
2. Do 1.1M sync clients join 120 relays while relays are paused, now that [reports share writes](unreachable-reports.md), and do those then carry 60,000 messages/s?
3. Does the fleet of 110,000 device processes meet T1 and T12, with a real power loss in the same run?
