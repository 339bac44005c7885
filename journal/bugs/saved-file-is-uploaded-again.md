# A slow download makes the sender upload a saved file again

Row N76, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the sync client.

**How it showed.** One download on 2G made the sender upload the whole megabyte again, ahead of its new files.

**Cause.** The third request for a root, after 1.2 s, was also a broadcast to the members, although the fetch was only queued behind the link.
The sender also queued chunks that were still in its upload queue.

**Fix.** A broadcast omits the events of fetches that no path has denied or refused yet, and a device does not queue a chunk twice.

**Cost.** None measured. In the script the sender now uploads 1,487 bytes instead of 1,008,879.

**Tests.** `members_are_asked_only_for_events_that_a_relay_has_denied`, `each_read_of_a_file_ends_the_backoff_and_its_sender_queues_no_chunk_twice`.
