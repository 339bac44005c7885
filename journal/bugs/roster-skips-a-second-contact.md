# A roster skips a second contact whose prefix is damaged

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A row had two contacts, the second without its first letter. The first person was added, and nothing mentioned the second.

**Cause.** The fix of N87 was in `find_contacts`, which rosters did not call.

**Fix.** Rosters apply it to every cell that is at least half as long as the row's contact. Applying it to all cells would refuse columns with links to documents. No cost.

**Tests.** `no_person_is_skipped_or_added_by_a_guess`, and `tests/reproductions/clients/roster_skips_a_second_contact_with_a_damaged_prefix`.
