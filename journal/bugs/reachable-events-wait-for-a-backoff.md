# Chunks and parents that have become reachable wait for a stored backoff

Row N71, rank 1. Status: fixed.

**Found by** four independent testers (models), of the device, the clients, the sync client and recorded histories.

**How it showed.** A file that was opened during its upload stayed at status 202 for 31 to 70 s after it was saved. The wait doubles up to an hour.

**Cause.** The backoff assumed that a missing event is pushed when it reappears. Chunks never are, and a parent from before the grant is not if the device is offline then.

**Fix.** Two facts end the wait, and both keep the request count, so the backoff resumes afterwards.

| Fact | Effect |
|---|---|
| A caller reads the file | Its chunks are due within 2 s |
| A catch-up has ended | The 512 missing events that would wait longest are due within 2 s |

Resetting the count instead would start twelve quick requests at each read. A lower cap for all roots brings back the 1,490 IDs per second of gate.md.
[The duplicate uploads](saved-file-is-uploaded-again.md) were fixed in the same change, because faster requests would have multiplied them.

**Cost.** A fetch of the missing chunks every 2 s while a client polls, and one of up to 512 IDs after each catch-up.

**What remains.** With over 512 backed-off roots, the others keep their due times. A file that nobody polls backs off as before, until the next read.

**Tests.** `caller_that_waits_and_a_new_source_end_the_backoff`, `each_read_of_a_file_ends_the_backoff_and_its_sender_queues_no_chunk_twice`,
`short_connections_count_toward_a_backoff_and_each_expedites_the_requests`, and the five scripts, in which the file follows `saved` within about 0.5 s.
