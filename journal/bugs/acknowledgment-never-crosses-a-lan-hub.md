# An acknowledgment does not pass between LAN devices without a direct connection

Row: new, rank 2. Status: fixed for up to four devices in between.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two phones dialed one laptop. The sender of an urgent message listed the other phone as lacking it
after 45 s, although that showed it.

**Cause.** An acknowledgment is a notice in the sender's inbox, and a peer serves an inbox only to its owner.

**Fix.** Devices advertise the inboxes that they reach, and pass packets on along the shortest route (`sync/lan/routes.rs`). The sender of a notice
repeats it until the recipient confirms the commit. The devices in between keep only the routes.

**Rejected.** A hub that downloads its peers' inboxes cannot authenticate the notices, so it could neither upload nor bound them. In a mesh, each device would also
compare every inbox with every peer. A random walk, as for missing events, would retry the notices of absent devices forever.

**Cost.** A device's inbox topic is shown up to four peers away. A new route repeats all of the sender's notices for that inbox, at 64 KiB per 200 ms. A device forwards
at most 4 MiB per peer in 3 s.

**Tests.** `acknowledgments_cross_four_devices_which_store_none`, `tests/reproductions/sync/acknowledgment_never_crosses_a_lan_hub`.
