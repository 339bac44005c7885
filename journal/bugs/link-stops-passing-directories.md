# A link whose directory transfer was overtaken passed no later directory

New in this round, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A relay kept admitting a revoked credential with both its links up.

It had requested a page of revocations from each peer, and adopted the same directory from the operator first. It ignored the pages, so each
link still waited for one, and took later announcements as pending. A page that is not newer than the relay's directory now resets the link's transfer.

Tests: `link_passes_directories_after_a_publish_has_overtaken_its_transfer` and tests/reproductions/operator/link_stops_passing_directories.py.
