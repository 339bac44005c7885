# One relay makes devices multiply corrupted notices without end

Rows N68, K35 and K51, rank 1. Status: fixed.

**Found by** the simulator (seed 1010306219, which did not end), and confirmed on real processes by an independent tester (a model) of the libraries.

**How it showed.** Behind an edge that adds a copy with one inverted bit to each delivery, one notice became 24,379 opaque
events in 36 s, on devices with honest edges too. Retention never deletes notices.

**Cause.** A corrupted copy has a new ID. A notice outside the device's own inbox is settled as opaque whether or not it opens,
and so is a message under a key that the user may not read. Repairs uploaded every settled event that a holder lacked. The same loop had been closed
twice for held events, each time by naming a state, and not by asking what the device had authenticated.

**Fix.** The gate records whether an opaque event came from a relay. Such an event is `OpaqueFromRelay`, and no repair uploads it,
unless it is a notice that the device can open. That is tested when the repair asks, so a secret that arrives later counts. An
opaque parent is still uploaded when a holder refuses its reply for lacking it, because the reply's signature covers its ID.

**Rejected.** Uploading no opaque event at all is shorter, but a courier's imported invitations are opaque, and members would
no longer restore a group's notices to a relay that has lost them.

**The same mistake elsewhere.** A LAN peer treats all it receives as an import and uploads it, which closed the loop again through
two devices. The responder now leaves out notices that its device could not authenticate. A corrupted message needs no such rule: a peer
downloads only epochs that it may read, and rejects it.

**Cost.** One byte per opaque event. Opaque events that a store already has keep an empty annotation and stay uploadable, because an unsaved import may be among
them. They are a fixed number, so they cannot multiply. A device no longer restores notices that it cannot open.

**Tests.** `opaque_event_from_a_relay_is_uploadable_only_if_it_is_authenticated`. `tests/reproductions/libraries/corrupted_notices_multiply` ends with 1 opaque event, and the seed ends after 40 simulated seconds.
