# A mark rewrites a feed entry

Rank 2. Status: fixed.

The simulator found it with seed 2052000542: after a restart, a feed entry had another `is_duplicate` than the device had shown.
Its check was first loosened to permit this. A reviewer (a model) rejected that, because no promise has the exemption.

**Cause.** The field was computed at each read. It preferred the first unmarked copy of a send that was sealed twice, so it changed with `after_removal`.

**Fix.** The later entry is always the duplicate. The mark belongs to the send instead: a copy is `after_removal` only if all are marked, and the first copy gets a
`flagged` entry when another changes that. The migration stores the values that version 4 showed last.

**Rejected.** Storing the preference with the entry. If the first copy is marked later, a reader that starts afterwards skips both. A new entry for the second copy
would make an earlier reader act twice, under two event IDs.

**Cost.** One more query per marked message that is read. The simulator's model has marks per event, so it reads them with `Engine::is_event_marked`.

**Tests.** `restores::marks_of_copies_rewrite_no_feed_entry_and_every_reader_acts_once`, and `regressions/mark-changes-a-duplicate-entry-2052000542.jsonl`.
