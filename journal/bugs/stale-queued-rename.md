# A queued rename replaces a newer name, or redirects a message

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** An old queued rename replaced the saved rename of another admin. After `rename Today Old` and `rename Tomorrow Today` on
a stopped device, `send Today` reached the first group.

**Cause.** A queued rename was sealed after whatever the sync had brought. The command line matched only sealed names.

**Fix.** A queued rename fails if another has arrived since the call. A queued name also selects its group, so that this name is ambiguous
until the sync.

**Test.** In `mishaps/overlapping_calls.rs`: `queued_rename_fails_after_another_rename`. `tests/reproductions/clients/queued_rename_redirects_a_message`.

**Cost.** A rename on a stale device fails also if the other one was earlier, and has to be repeated.
