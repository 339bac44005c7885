# `unsaved_imports` was 0 for a late duplicate that no relay had

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A member had got a reply under an expired key from a relay that could not
store it, and then imported it.

An import assumed that a settled duplicate below the horizon had expired. Counting every duplicate would upload the expired history at each import
of a full export, and a device keeps no tombstones of the messages that it has. But it knows how many expired. If it has more in an imported epoch,
counting those that it has missed, one of them has not expired, and it uploads that epoch.

Cost: such an epoch returns to the relays for one period, also if relays have the late message, or the device has not listed the epoch yet.

Tests: `import_uploads_a_late_message_that_the_device_has_and_no_relay_has_stored` and tests/reproductions/operator/imported_late_duplicate_is_never_uploaded.py.
