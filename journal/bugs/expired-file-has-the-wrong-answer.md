# A stored file was reported as deleted, and a deleted one downloaded forever

Two new finds, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. The first download of a saved file failed with "relays have deleted" if its chunks had expired and been uploaded again.
A file that an earlier release had deleted stayed at status 202.

**Cause.** The device answered from tombstones alone. They outlive a second upload, and earlier releases kept none.

**Fix.** The error now needs a complete holder that has been asked for a missing chunk and lacks it. The chunk must also have a tombstone, or be of an expired epoch with deletions that none lists.
The holder's horizon alone would not do: the chunks of a late file may still be on their way.

**Cost.** The first request for an expired file gets status 202, and so does every request without a complete holder since the device's start. The device keeps up to 16,384 denied IDs in memory.

**Tests.** `expired_file_is_an_error_until_its_chunks_arrive`, `file_that_has_expired_without_tombstones_is_an_error_until_its_chunks_arrive`, and the scripts
`operator/saved_file_is_reported_as_deleted` and `operator/file_expired_before_the_upgrade_downloads_forever`.
