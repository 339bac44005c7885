# A file that expired while a device was connected downloaded forever

A lead of the operator's tools, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools, by reading. A script then showed status 202 for a deleted file, until the device reconnected.

**Cause.** A device listed the tombstones of an epoch once per connection, although its events can expire at different times.

**Fix.** When a complete holder with a horizon first lacks a requested event, the device lists the topic's expired epochs again.

**Cost.** With retention, one round of messages for each such answer.

**Test.** `operator/file_that_expires_while_connected_downloads_forever`.
