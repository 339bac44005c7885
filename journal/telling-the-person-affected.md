# Who is told in the cases that a partition makes unavoidable

## Problem

In fourteen known cases, a device cannot tell two histories apart, so one of them gets an unwelcome result. The device takes the safer one.
That is acceptable only if the person affected learns of it, and what to do. I checked each case in the web client and the command line.

Most gaps had one cause: the device knew, but only one command or one dialog showed it. A warning about the user's devices was in `status`, `me` and
`devices list`, and a failed addition only in the member list. So each client now has one list of alerts: `cli/alerts.rs`, which `send`, `read`, `follow`,
`status`, `export` and the group commands print, and the bar above every screen.

## Result

"Test" means a test of real processes or in a browser, "run" one run by hand, and "read" that I only read the code.

| Case | Who is told what | Added | Web | Command line |
|---|---|---|---|---|
| A 25th device | All devices of the user: which one cannot read or send, and to revoke another | The warning in the open conversation, and in every command with alerts | read | run |
| A creator's leave stands | The creator: an admin must add it again | That sentence, for every former member | read | test, after a removal |
| An offline reset loses | The device that reset: pending until relays confirm it; then that it was overruled, and to repeat it while connected | The pending state, and the warning in every command | test of pending; the rest read | test of pending; the rest run |
| A revocation misses a group | Whoever revokes: also reset after a loss or theft | All of it | test | test |
| An unreachable removal | The remover: pending. The sender: "sent without a check for removals". Admins can choose to hold. | All of it | test | test |
| A fast clock marks messages | Readers: "may have been sent after removal" | That a provisional mark can change, and on the web how many of the collapsed messages are urgent | test, without a wrong clock | test, without a wrong clock |
| The senior admin is away | The dropped user: messages are not going out. Admins: readmit. | Review, with who reported it | test, of another drop | test, of another drop |
| A slow clock leaves messages unmarked | Readers: "(former member)" or "(revoked device)" beside the author, also in the urgent bar | Both labels on the web, and the second on the command line | test, without a wrong clock | test, of the second |
| Additions across a partition | As for the absent admin. After a ratification, admins are prompted to restore what the user has missed, and the user is told. | The prompt and the notice | test | test |
| A snapshot's rollback | Its user, once a message arrives that the device had sent after the snapshot. Without one, **nobody**: the device cannot tell it from a restart. | The device's warning, for 7 days | read | read; an engine test |
| No member with the key, or no admin | The blocked user: the cause, the device concerned and the exits. Members: the group has no admin. | The explanation, the dismissal with its warning, and a successor group in one step | test; a pending device read | test; no admin and a pending device read |
| A stale revocation cuts off a new device | That device: it was revoked; link a new one, or reset | The remedy, and the warning in every command | test, of another revocation | run |
| A removal against an addition | The adder: a change of members has failed | The alert | test, of another failed addition | read |
| A suddenly slow link | As for an unreachable removal | | test, at an export | test, at an export |

## Left

- A sibling's removal that ends a sealed addition now leaves a failed change on the adding device too. If the sibling had only queued its removal and seals it after the addition, the adder
  sees an ordinary removal by its own user, in the member list and the feed.
- Whoever revokes a device is not told that a device which that one had linked is cut off too, except by the list of devices.
- A message that was sent without a check is labelled only for its sender, and the label does not say whether a removal was in fact missed.

## Choices

- **Only admins get a bar for missed messages.** The user who has missed them cannot act, so that is a notice in the conversation.
- **The web client restores the users that it has shown,** with `readmit`, because the device's list can grow while the dialog is open. For the same reason,
  `group dismiss-keys` prints its warning with a second command that names the keys.
- **A successor has the old name and members,** and leaves out a removed creator who is back. It can contain someone whose removal this device could not open, and both clients say so.
- **A connected `group remove` waits up to 3 s for its removal to be binding.** Otherwise every ordinary removal would print a warning, and users would learn to ignore it.
