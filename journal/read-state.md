# Read state and urgent marks

## Problem

The device kept one read marker per group, a feed sequence. Display order differs from feed order, so a marker cannot
say "these 97 of 180". The web client kept the rest in memory: a reload gave 180 unread again, and `read --mark-read`
cleared an urgent message that sorted 3rd of 102 without printing it. The urgent mark existed only in the browser, for
the newest urgent message among recent arrivals.

## Options for read state

Only the chosen one was built. The others failed on paper.

| Option | Why not |
|---|---|
| A marker in display order | A late arrival lands before it and counts as read. |
| A row per unread message | One more insert for every applied message, on the path of T2 and T3. |
| A row per read message, and the group's total as before | The first unread message, or the count above the viewport, needs a scan of everything that was read or is unread. |
| **Chosen:** an unread count per bucket, and ranges of read sequences per epoch | |

Applying a message already increments its bucket, so delivery writes nothing new. Marking writes one range and
decrements the bucket. An epoch without unread messages shrinks to one range, and a group without any to its
`read_sequence`. A query sums buckets, and decrypts at most the first and the last epoch of its range.

Merging ranges is refused while the epoch or group has a message marked `after_removal`. Such a message is not counted,
but it becomes unread if it loses the mark, and a merged range would have covered it unseen.

## Urgent marks

One row per urgent message of another user, inserted when it is applied. That transaction already seals an
acknowledgment. Reading does not dismiss: a message can scroll past an unattended screen. A mark is hidden while its
message is `after_removal`, since a removed member could otherwise raise 20,000 alarms. The cost: an honest urgent
message that a removal did not cover loses its mark.

## Sharing among a user's devices

A device sends its siblings a notice with the short IDs of what it has marked. A position in the group would be shorter, but would cover a late arrival that nobody has seen.
An event in the group would tell all members what the user has read. The union of sets converges in any order, and a mark that precedes its message waits in a table.
Dismissals of urgent messages are not shared, so a phone in a pocket keeps its red bar.

## Migration

Version 1 buckets count read messages too, and SQL cannot tell authors apart. The script lists the epochs that need the
keys, and the engine completes them at the first open. Unread urgent messages get a mark; read ones do not.

The first version recounted every epoch with unread messages: 0.82 s of CPU for 100,000, so 40 s for a bot with
5,000,000 that never marks anything. Now only epochs that also have read messages are recounted: 0.11 s. Both gave the
100,003 unread that the released binary showed, and marks for the 3 unread of 5 urgent messages.

That optimization was later withdrawn: version 1 also counted unknown content types, which only decryption reveals. See
`membership-in-clients.md`.

## Measurements

32 shared cores at a load average of 50 to 70, `--profile quick`, the commit before and after, alternately.

| | Before | After |
|---|---|---|
| `hoska import` of 100,000 messages, user CPU seconds | 2.16, 2.05, 2.04, 2.49 | 2.27, 2.01, 2.19, 2.48 |
| `hoska read --all --json` of them, user CPU seconds | 1.45, 1.58, 1.58, 1.86 | 1.77, 1.59, 1.94, 2.08 |
| `hoska-bench unblock`, thousand events/s | 46, 36, 85 | 39, 53, 69 |
| `hoska-bench catch-up`, thousand events/s | 45, 47, 51 | 37, 66, 46 |

The last two rows only show that the load hides any difference. Reading costs about 2 µs more per message, for the
queries behind `is_unread` and `recipient_count`. With 100,000 unread messages, the interfaces benchmark (dev profile)
took a median of 5.7 ms for the count and the first unread message, and 4.1 ms to mark 20.

## Wrong guesses

- `ALTER TABLE` opens SQLite's temporary database. The next switch of the journal mode then failed with "database table
  is locked", because `PRAGMA wal_checkpoint` covers every database. It now names `main`.
- I first left `read_sequence` alone after marks by ID. An existing test showed that this broke the released rule "unread
  while `sequence` exceeds `read_sequence`" after `read --mark-read`. It now advances once nothing is unread.
- Accepting an empty cursor in the engine instead of the route failed the parser test, rightly.
