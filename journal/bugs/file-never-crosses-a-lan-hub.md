# A file does not pass between LAN devices without a direct connection

Row: new, rank 1. Status: fixed for up to four members in between.

**Found by** an independent tester (a model) of the clients, who tried to break the fix of N70.

**How it showed.** Two phones dialed one laptop. A message crossed it, and its file had no chunk after 45 s.

**Cause.** Rounds carry no chunks, a peer answers only from its store, and it requested only what its own user had
opened.

**Fix.** A device reports what it lacks in a `Missing` frame, to about one random peer of the group per second. That
peer fetches the events from its other peers, and forwards the frame to one of them, for up to four hops. The
requester's next fetch finds them. This also covers parents and expired events.

**Rejected.** Forwarding every fetch loops in a triangle, and costs the square of the peers in a mesh. Carrying chunks
in rounds gives every file to every phone.

**Cost.** Up to four members per request can store a file that their users have not opened. The LAN protocol is version
3.

**Tests.** `file_crosses_members_that_have_not_opened_it`, `tests/reproductions/sync/file_never_crosses_a_lan_hub`.
