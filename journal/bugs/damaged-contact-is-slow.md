# A damaged contact before expanding characters is slow

Row K41, a bounded hang. Status: fixed.

Found while measuring [request limits](../request-limits.md): 4 MiB of such text took 5.7 s and 108 MB on a blocking thread.

**Cause.** `decode_symbols` tried a checksum at every word boundary after the prefix, and normalization multiplies the boundaries.

**Fix.** The search ends after the length of the longest valid token. The first damaged token ends the request.

**Left.** Normalization is still linear in the expanded text.

**Test.** `search_for_a_checksum_ends_after_the_longest_token`.
