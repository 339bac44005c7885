# Full stand-ins hid their events, and filled the other relays

Two new finds, ranks 1 and 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A member never got a removal that the third and fourth stand-ins had saved
before they filled, and sealed for the removed member. In another run, five full relays filled the other four without a further send.

## Cause

An edge dropped a stand-in from its route when it became full, so devices no longer heard of it. The [fix of K70](distant-stand-ins-are-not-found.md)
compensated by copying its events to the next stand-ins, which filled in turn.

## Fix

A route keeps the full stand-ins that precede those with space, as it keeps full homes, and devices accept checkpoints of that many holders.
While a home is reachable, only relays outside the route offer to its stand-ins.

That left the other relays filling. Members saw that the full homes lacked what the stand-ins had saved, and uploaded it again and again.
The edge sent each of these repairs to the next stand-ins with space. A publish now says whether it is a repair. Beside a full holder, the edge
first asks the holders that may have it, and a full one names the events that it stores. Those with two copies are refused with
`AlreadyStored`, and the device publishes the rest. A full stand-in of the route also offers nothing to the next ones while no home is reachable.

Two simpler fixes were rejected. Uploading nothing to a full home would keep a member from supplying an event that no relay has.
Asking the full holders first for every publish would keep the dependencies that a stand-in needs from reaching it.

## Cost

Edges subscribe and publish to those full relays, and devices compare with more holders. A repair beside a full holder takes one more round trip
between relays. Members still offer what full homes lack at each comparison, which costs bandwidth and no space.

From reading: a device learns of distant stand-ins only from its edge, and remembers eight checkpoint versions per topic, so more differing holders cause repeated comparisons.

Tests: `event_on_full_stand_ins_is_found_and_is_not_copied_to_the_next_ones`, `repair_copies_to_further_stand_ins_only_the_events_that_full_ones_lack`,
`full_stand_ins_copy_nothing_to_the_next_ones_while_no_home_is_reachable` and both scripts `operator/full_stand_ins_*`.
