# Marking late messages

A removal lists its target's last seen messages and covers what their previous-message links reach. Everything else by
that author is marked `after_removal`. The marks must be the same on every device, in every arrival order.

## Finding an author's messages

An index by author would add a B-tree insert to every message, for the sake of a rare event. Scanning the group at each
removal would cost seconds in a hot group, on all of its devices at once. Instead each author has one row with the ends
of its chain: the tips, and the targets of links that have not arrived. A removal walks back from the tips and from its
cutoff together, by descending sequence, and stops when every branch is covered. In the usual case the cutoff is the
tip and no message is read. The same row gives the remover its list, and the gaps to request.

## Two cases where the starting rule was wrong

**A remover that joined late.** It has no message of a quiet member, so its removal covers nothing, and older members
would collapse that member's whole honest history. Such a cutoff now exempts the epochs before the remover's admission.

**Catch-up.** Control events are synchronized first. A returning device therefore applies the removal before it has the
last covered message, finds no path from the cutoff to the thousands of messages that it already shows, marks them all,
and unmarks them a second later, with two feed entries each.

| Option | Problem |
|---|---|
| Accept it | The normal order of catch-up makes history flicker and floods bots. |
| Covered if the sequence is at most the cutoff's | A device restored from a backup, or a forger, reuses a low sequence and is never marked. |
| Keep existing marks while the path is unknown | Depends on arrival order. |
| Presume predecessors covered below any missing link | The author leaves a gap on purpose before its removal and backdates below it for ever. |
| **The same, unless the remover lacked that message too** | Chosen. A cutoff also lists the remover's gaps, and a listed gap gives no presumption. |

The presumption also requires an epoch no higher than that of the missing message. Without that, a joiner, who never
receives the messages before its admission, would never mark a forgery with sequence 0.

What remains: a member who leaves can list a tip that never arrives, and its later messages under old keys then stay
unmarked. A removal by an admin is not affected, because every cutoff must cover a message.

## Unread counts

A message counted as unread if its author was live when it arrived, so the count depended on whether the removal came first.
It was wrong both ways: a returning device applies the removal first, and counted none of the member's honest messages. Every
message of another user is now counted, and the count is corrected when a mark changes or a duplicate is hidden. Counting
the marks in each query would scan up to 20,000 rows per author whenever groups are listed.
