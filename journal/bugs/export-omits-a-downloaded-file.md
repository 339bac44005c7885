# Incremental exports omitted a file that was deleted and downloaded again

A find of this round, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A chunk returns under its old feed sequence, which an earlier export
had passed while the chunk was deleted. The same held for a key event that gained its wraps, and would have for a repaired event.

`completed_events` records the end of the feed when content returns, and an export has the events that were completed at or after its
`after`. A new feed entry for each chunk would be simpler, but would show readers 1,024 changes that are none.

Cost: while the feed does not grow, each incremental export has such a file again.

Test: `deletion::incremental_export_has_a_file_that_was_deleted_and_downloaded_again`.
