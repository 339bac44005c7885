# One sealing check

## Problem

Whether a device knew enough to seal was decided in five places: `is_ready_to_seal`, `check_not_blocked`, `can_queue_changes`, the step that drains
the outbox, and the lookup conditions inside `is_synced`. Key shares had no check of their own. I found these effects by reading the callers:

- The outbox step sealed whenever no stored blocker existed, also after its own review had just asked for a new round or a lookup.
- A round confirmed by two relays and a 3 s timeout set the same field, so neither the sender nor a group could tell them apart.
- A lookup ended 1 s after the first relay's answer, even while a second relay was still sending the inbox. One relay that answered "empty" was then enough to admit a revoked device.
- The lookup for one queued addition stopped all work of its group, including earlier drafts and the decision about a removal.
- A queued draft had no reason that a client could show, except for four stored blockers.

## Decision

`find_sealing_blocker` returns a `SealPermit` or a blocker, for a subject (message, change, grant, secrets) and a timing (after a sync, or at once as for an export).
The permit's fields are private to that file. The sealer, a grant, a rename and the loading of secrets for a share take one.

Each precondition is *confirmed*, *awaited* or *unavailable*. Only the last depends on the group's setting: `allow` gives a permit that marks the message, and `hold` gives none.
The timeouts themselves stay in the sync client, which now reports a quorum's evidence separately.

## Where I changed the proposal

| Proposal | Counterexample | Result |
|---|---|---|
| Every share needs the same permit. | While a returned creator blocks the group, a member's new phone would never get the history. Two devices that each lack the other's key would never answer each other. | The permit names the recipient. Without one, control keys still go out. |
| The setting is a change like a rename. | Relays are gone for good in a group that holds. The setting could never be changed, so its drafts would have no exit. | The setting needs no permit. An admin switches it offline, and a file or a LAN carries it. |
| The deepest setting wins, as for names. | A stale `allow` would undo a concurrent `hold` without anybody noticing. | `hold` wins among concurrent settings. |
| Void settings do not count. | My own first rule, which an independent tester (a model) broke twice. A stale revocation of the phone that had set `hold` made it void until the ratification, and the next export leaked. A removed admin's backdated `allow` was ratified. | A `hold` counts while it awaits a ratification, and an `allow` that needs one ends nothing. A removed admin can still release a member who lacks its removal; that is the price of the offline switch. |
| The admin overrides a slow lookup. | Members look up a user too, after an exported addition, and a filled inbox would stop their drafts. | Any member can override, for its own device. |
| A link needs a permit. | A link and a revocation are entries of one log, and the revocation must not wait. | The key that carries the log goes out at an export. The history, and every message under that key, need a permit. |
| Leaves are not mentioned. | An admin's leave waited for a permit, so a returned creator could not take her own exit. | A leave waits only for a current view. |

## Lookups

A lookup now ends without evidence only if no unfinished read has sent a page for 3 s and four round trips. A lying relay could prolong it with endless pages, so a third relay is dialed,
and two honest paths complete it. My first version also waited for a third read when only two relays were reachable. That added 3 s to each addition with one of three relays down, and
`lookup_at_primaries_with_empty_disks_is_repeated_until_the_third_primary_returns` failed with it. I did not trace that failure: it passed once the needless wait was gone.

## A series of removals

Each removal asks for a round that starts after it, for its review, and that discarded the running round. With a round trip of 600 ms and three changes per second, no round ended.
A further removal now lets the running round finish if anything waits for it, and the review gets the next one. Sealing needs a recent round, not one after the device's own removal.

| Build | Late deliveries among 134 devices, one admin changing members for 12 s |
|---|---|
| 74fb5d5, release | 1,197 |
| With the sealing check and this change, optimized debug build | 1 |

Each is one run of the same seed on a machine whose CPU was saturated by other work, so they show only that the starvation is gone. I did not measure the two changes separately.
Queued admissions starved in the same way with an empty outbox, and I added that case afterwards.

## Review

Another model reviewed the tests whose expectations changed, by reading, and found none weaker beyond the end of automatic restoration. It named four that could pass for a wrong reason,
such as a draft that is lost instead of queued. They now assert the blocker, the membership or the restored users.

## What I kept

The lookup for a *sealed* grant still delays the other work of its group. That work uploads the admission and then the keys that follow it, and running it earlier
would upload a key before its dependencies. So after an exported addition, a filled inbox also delays the carrier of a revocation until the lookup ends or is overridden.

The time of the last sync is written only by transactions that write anyway. A write per round would cost an fsync for each group at each start.
After a crash the reported time can therefore be older than the truth, never newer.
