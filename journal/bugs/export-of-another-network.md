# An export of another network is reported as uploaded

Row: new, rank 2. Status: partly fixed.

Found by an independent tester (a model) of the clients, during the round. A courier of another operator's network
imported a file without an error, and was told that relays had it.

**Cause.** An export did not name its network.

**Fix.** The first line of an export with checksums has `network`, a hash of the operator's key. An import on another
network has the defect `other_network`, and exits with 2.

**Rejected and left.** The field is outside the checksum, so that earlier releases still read the line. The events are
imported regardless, as with every defect, so the status later counts them as uploaded. Earlier exports name no network.

**Cost.** Up to 26 bytes per file.

**Tests.** `typed_input::export_of_another_network_is_reported`;
`repro/clients/export_of_another_network_is_reported_as_uploaded`.
