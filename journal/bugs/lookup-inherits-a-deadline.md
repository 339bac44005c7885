# A connected admin admits a revoked device after a 45 ms lookup

Rows K4 and K55, rank 1. Status: fixed.

**Found by** the simulator, and on real machines the black-box check.

**Cause.** The deadline counted from the start of an earlier isolation, so after a heal one incomplete answer ended the lookup.

**Fix.** Each lookup has its own deadline.

**Cost.** About 1 s per grant through an isolated relay.

**Tests.** The regression `connected-admin-admits-a-revoked-device-…`, which failed with all four seeds. The runs on real machines were not repeated.
