# The download of an expired file never ended

New in this round, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. Relays kept a file's message for a reply and deleted its chunks. The request
for the file stayed at 202, as it did for any file that a device first opened after its expiry.

Relays cannot see which chunks a message names, so they cannot keep them with it. They now keep [tombstones](missed-count-is-too-low.md)
of chunks, and a request for a file with such a missing chunk fails with the advice to import a member's export. An epoch below the horizon would
be no evidence, because late chunks are stored there for a whole period.

The device still requests the chunks. If a member has uploaded them again, the first request fails and a later one succeeds.
Chunks that earlier releases deleted have no tombstones, and still stay at 202.

Tests: `expired_file_is_an_error_until_its_chunks_arrive` and tests/reproductions/operator/reply_keeps_a_file_without_chunks.py.
