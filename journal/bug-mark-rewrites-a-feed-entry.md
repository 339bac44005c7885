# A mark rewrites a feed entry

Rank 2. Status: open, not attempted.

The simulator found it with seed 2052000542: after a restart, a feed entry had another `is_duplicate` than the device had shown.

The field is computed at each read. It prefers the first unmarked copy of a send that was sealed twice, so it changes with `after_removal`.
A program that reads the feed again can therefore see another copy as the original, although the feed is promised to be append-only.

The check was first loosened to permit this. A reviewer (a model) rejected that, because no promise has the exemption. A fix would store the field with the entry.

Expected failure: `open-violations/mark-changes-a-duplicate-entry-2052000542.jsonl`.
