# An acknowledgment does not pass between LAN devices without a direct connection

Row: new, rank 2. Status: not reached.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two phones dialed one laptop. The sender of an urgent message listed the other phone as lacking it
after 45 s, although that showed it.

**Cause.** An acknowledgment is a notice in the sender's inbox, and a peer serves an inbox only to its owner.

**Candidate.** A device downloads the inboxes of its peers from its other peers. It cannot authenticate those notices,
so it must neither upload them nor keep them without a bound.

**Test.** `repro/sync/acknowledgment_never_crosses_a_lan_hub`, an expected failure.
