# An export of another network is reported as uploaded

Row: new, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. A courier of another operator's network
imported a file without an error, and was told that relays had it.

**Cause.** An export did not name its network.

**Fix.** The first line of an export with checksums has `network`, a hash of the operator's key. An import on another
network has the defect `other_network`, and exits with 2.

**Rejected and left.** The field is outside the checksum, so that earlier releases still read the line. The events are
imported regardless, as with every defect, because the importing device may be a member.

**The count.** The importer knows which export each line belongs to, and the events of an export from another network count neither as unsaved nor as saved. They are still uploaded,
for a member's siblings. Two inputs cannot be recognized in time: exports of releases that name no network, and shuffled input in which the first line of the export comes over 4,096 events late. The second still exits with 2.

**Cost.** Up to 26 bytes per file.

**Tests.** `typed_input::export_of_another_network_is_reported`;
`tests/reproductions/clients/export_of_another_network_is_reported_as_uploaded`.
