# A deleted file that had expired kept `unsaved_imports` above 0

A new find, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A round took a deleted chunk for uploadable because it is settled, but the publisher cannot load it,
so the surplus never ended. The round now loads the event as the publisher does. Events that a forced deletion removes are subtracted from the import, so
`saved_imports` does not count them.

Cost: one loaded event per round with a surplus.

Test: the script `operator/deleted_file_keeps_imports_unsaved`. The subtraction has no test.
