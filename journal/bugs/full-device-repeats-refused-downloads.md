# A full device downloads what it has refused again and again

Rows: two new ones, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the history of requests.

**How it showed.** A device whose disk filled during a download of 8 MiB received about 1 MB/s without end. At 60 kbit/s, a refused backlog of
10,000 messages made 17 to 23 of 96 urgent replies late, by up to 19 s.

**Cause.** Only a further download could show that space had returned. Each refusal restarted the rounds of messages within 6 s, and their pages filled
the link ahead of the fetch of a reply's parent. Each restart that ended also counted as a catch-up, which ends the backoff of all chunks.

**Fix.** The client and each LAN peer remember the topics of refused messages and the IDs of refused chunks, and request neither while a local
measurement, once a second, finds the store full and too small for the longest refused commit. A wait therefore implies `is_storage_full`. If the
measurement finds space and the commit still fails, the earlier backoff applies.

**Rejected.** Suspending the messages of all topics would keep a recovery inbox from being confirmed. Cancelling a whole fetch at its first refused chunk
could cancel the parent of an urgent reply, because an ID does not show the class.

**Cost.** The rest of a file is still downloaded once in vain. A topic whose messages wait is not confirmed, and is compared only after a change of the edge, or to upload imports, repairs or
requested history. Those rounds download pages that are refused. Of more than 512 refused chunks, some wait for their backoff unless the file is opened again.

**Tests.** `refused_backlog_waits_for_space_and_an_urgent_reply_does_not`, `refused_file_waits_for_space_and_then_arrives_without_a_further_request`,
`tests/reproductions/history/full_device_downloads_a_file_without_end`, `tests/reproductions/history/refused_backlog_delays_urgent_replies_on_a_full_device`.
