# A bitmap and a table are refused as MPEG transport streams

No row (a regression from the fix of K18), rank 3. Status: fixed.

Found by an independent tester (a model) of the clients, with a BMP of one color and a fixed-width Windows-1252 table.

**Cause.** Any binary data with 0x47 at the period of a packet counted as a stream.

**Fix.** Over a quarter of the first 64 headers must also have a reserved packet ID or the next continuity counter.

**Left.** A stream has no signature, so this remains a heuristic.

**Tests.** `periodic_sync_byte_is_refused_only_with_continuity_counters`;
`tests/reproductions/clients/ordinary_file_is_refused_as_transport_stream`.
