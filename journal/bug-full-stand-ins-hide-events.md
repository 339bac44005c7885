# Full stand-ins hid their events, and filled the other relays

Two new finds, ranks 1 and 2. Status: partly fixed.

Found by an independent tester (a model) of the operator's tools. A member never got a removal that the third and fourth stand-ins had saved
before they filled, and sealed for the removed member. In another run, five full relays filled the other four without a further send.

## Cause

An edge dropped a stand-in from its route when it became full, so devices no longer heard of it. The [fix of K70](bug-distant-stand-ins-are-not-found.md)
compensated by copying its events to the next stand-ins, which filled in turn.

## Fix

A route keeps the full stand-ins that precede those with space, as it keeps full homes, and devices accept checkpoints of that many holders.
While a home is reachable, only relays outside the route offer to its stand-ins.

## Cost

Edges subscribe and publish to those full relays, and devices compare with more holders.

## What remains

The other relays still fill: `operator/full_stand_ins_fill_every_relay` fails, although stand-ins no longer copy to them. The suspected
cause, from reading, is that members upload what a full home lacks (`Round::accepts_uploads`), which the next stand-ins then store.

From reading: a device learns of distant stand-ins only from its edge, and remembers eight checkpoint versions per topic, so more differing holders cause repeated comparisons.

Tests: `event_on_full_stand_ins_is_found_and_is_not_copied_to_the_next_ones` and repro/operator/full_stand_ins_hide_saved_events.py.
