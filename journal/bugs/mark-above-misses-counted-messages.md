# "Mark those above as read" can leave them unread

Row: new, rank 3. Status: fixed by reading; the race was not reproduced.

**Found by** the browser test "what was read stays read", which failed once under load.

**Probable cause.** The count came from the device, but the request was bounded by the group's `last_sequence` from an
earlier response.

**Fix.** The page reads the sequence right after it counts, at the cost of one request.

**Test.** Only that test, which is not deterministic.
