# A damaged contact before expanding characters is slow

Row K41, a bounded hang. Status: not reached.

Found while measuring [request limits](request-limits.md): 4 MiB of such text take 5.7 s and 108 MB on a blocking thread.

**Cause.** `decode_symbols` tries a checksum at every word boundary after the prefix, and normalization multiplies the
boundaries. A fix would stop at the length of the longest valid token. There is no test.
