# Two complete homes lacked an event that a stand-in had just saved

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the recorded histories. With one relay cut from two homes, a sender that started just after a
saved removal sealed for the removed member, and a cutoff marked a saved message.

## Cause

Any two homes include one of two that have saved an event. That fails once a stand-in signs. A home was complete with the reports of all relays but
one, and a report stays valid for the second until the next offer, or for ten if the pull is slow.

## Fix

The edge tells the holders when a publish involves a stand-in. Each of them then reports to the homes that it has stood in for the partition, offers
the events at once, and withholds its receipt until the homes that it hears have acknowledged the report, for at most the second after which they
have a gap. Such a report counts as missing until the home has copied the events. Both signers report, so the home lacks two and is incomplete.

## Failed attempts

- Only the stand-in reported. It can be the relay that is cut off, so the test still failed.
- One such report made a home incomplete. A single slow relay then kept all homes incomplete, and a draft was late in
  `relay_whose_link_is_too_slow_for_the_load`. A dishonest relay could have done so at will.

## Cost

A receipt beside a stand-in waits one round trip between relays, and each such event causes its own offer. A send that compares during the
copy can wait for the 3 s of the fallback.

From reading: a device adds up the receipts of different attempts. A home's from an attempt without a stand-in comes with no report, but that
attempt has sent the event to the other homes.

Tests: `no_home_is_complete_without_an_event_that_a_stand_in_has_just_saved`, and both scripts `history/*_saved_on_a_stand_in_*`.
