# A relay confirmed a directory that it had not saved

Rank 2. Status: fixed.

**Found by** a reading of the code.

**How it showed.** In a test, a relay that could not write its directory confirmed a `publish`. After a restart without peers it would have admitted revoked credentials, or used an earlier retention period.

**Cause.** The response did not wait for the task that saves directories. That task also skipped the copy beside `directory_file` if `data_dir` was full, and a start read that copy only on an empty disk.

**Fix.** The response waits for both writes, and is an error if both fail. A start takes the newest of all three files, which also covers an old copy of `data_dir`.

**Cost.** `publish` waits for the relays' fsyncs, and exits with 6 beside a completely full relay, which uses the directory nonetheless.

**Test.** `relay_confirms_only_a_directory_that_survives_its_restart`.
