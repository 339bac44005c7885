# Nothing warned of restored drafts, and restored changes stayed failed after they were made

No rows, ranks 2 and 3. Status: fixed. Found by an independent tester (a model) of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| After a move of the data directory, `export` omitted an urgent draft silently. | Only `outbox` of that group showed it. | Each group has a `restored_count`, for which the command line and the page warn. |
| "FAILED to add" stood beside the member, and likewise a rename. | Nothing compared the failed row with the events of the original. | A restored change is not listed while it is in effect. |

**Cost.** Two more indexed queries per summary of a group.

**Tests.** `restores::restored_requests_are_counted_until_the_events_of_the_original_arrive`, and the scripts `clients/export_omits_restored_drafts_silently` and
`clients/restored_changes_are_reported_as_failed`.
