# Membership states in the clients

## Problem

The engine knew who was dropped, which group needed an upgrade and why a draft waited, but no client showed it. A dropped user saw
"caught up" and a queued message, as on any offline device. An admin had to open each group's details to find out.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How admins learn of a drop | `dropped_count` in the list of groups, stored whenever a group changes. Every client already reads that list. | Reading each group's details: it replays up to 100 control histories for `hoska status`. A feed entry: a drop is a property of a set of events, and no single event causes it. |
| Where the web client warns | One bar above every screen, with one row per kind | A notice in the conversation: a phone shows one conversation at a time, so an admin would have to look for it. |
| What `send` does for a dropped user | Queues the draft, exits with 0, and warns: on standard error, in the operation's `error`, and in the response's `warning` | Failing: most drops end by themselves at the excluding device's next sync, and a script that retries would queue copies. |
| A queued operation's `error` | Computed when it is read | Stored with the draft, as at first: a draft from before the drop had no error, and one from during it kept the error after a readmission. |
| Handover | One transaction that promotes or closes and then leaves | Two engine calls: a wrong recovery key would leave the group closed and the admin still in it. |
| Membership in the feed | Decrypt the stored control event when the entry is read | A copy in the annotation: a format change, and entries of version 1 would lack it. Reporting only effective changes: a later event can void one, and the feed is append-only. |
| `hoska follow` | Polls the list of groups once a second | Reacting to the feed: an event that is held for an upgrade makes no entry. |

A first version of the list of dropped users looked up the granter's name among the members. The granter is usually the user who was
just removed, so the screenshot read "Added by a former member" for exactly the accomplice that an admin must recognize. The name now comes
from the view of the grant's key.

## Unknown content and unread counts

A placeholder is not counted when it is applied. Which types are known changes with an upgrade, and version 1 counted them all, so the
counts of all epochs after the read marker are rebuilt whenever the extension level rises. That undoes an optimization in `read-state.md`,
which skipped epochs without read messages and measured 0.11 s instead of 0.82 s of CPU per 100,000 unread messages. Only decryption
shows a message's type, and a count that disagrees with `is_unread` stays until the whole group is marked as read.

## Checks by hand

**A revocation on a 30 kbit/s link.** Three relays behind a proxy that limits all of the laptop's connections together to 30 kbit/s each way,
and 45 device processes. While the laptop was off, the phone sent 42 messages and 42 people were added one at a time, who each sent one. The laptop
started and revoked the phone at once. One run each, with a development build at a load average of 40 to 90.

| Added by | The command returned | The laptop then knew | Its next message reached a member | The cutoff did |
|---|---|---|---|---|
| The phone | 10.0 s | 14 of 44 members | 17.9 s | 22.2 s |
| An admin that the phone added | 10.0 s | 14 of 44 members | 20.5 s | 22.0 s |

A connected member, polled every 0.1 s, always had 44 members, nobody dropped and no marked message. So had all devices at the end, and the
phone could read neither later message from a full export.

**An upgrade.** A device of release 0.1.0 imported a rename, a removal and 20 messages from an upgraded admin. It rejected 25 events and showed 1 of
21 messages. After its own upgrade it had the new name, the right members, all 21 messages in the admin's order, and no rejected event.

## Failures

The first test of a removal that a restarted relay lacks started that relay and nine senders together, as in the report. It passed, but the
same steps leaked 0 of 108 drafts in seven runs of release 0.1.0 too, because the relay caught up first. The test now pauses the two other
relays for 1.5 s. With pauses that ended 0.5 s and 1.5 s after the senders were up, release 0.1.0 leaked 36 and 88 of 108, and this version none.

The promise check restored a backup without a secret, which has failed since backups are encrypted. It now uses a passphrase. Its next run reported 631 violations of `no-loss`, `removal` and `convergence`, from
two additions that had waited for drafts: the checker took whichever membership event fell between a request and its response as that request's.
It now also requires the event to name the request's action and target, which keeps cutoffs out, and accepts a later event only for an addition that
the admin listed as queued. The same run's three violations of `refusal` were the product's: a full relay's refusal paused
every class, so a message behind a refused control event was never offered and showed no error. Copying that event's refusal to the waiting sends
(commit f4dace9) worked, and was removed when the publisher began to pause only the refused class.
