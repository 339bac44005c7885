# `cluster status` exited with 0 while an added relay was down

Row N17, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools, with the network file of a monitoring host. The command asked only the relays in its file.

If a relay reports a newer version, the command now fetches and verifies that directory, asks its relays, and says that the file is older. Failing on an old file instead would
have broken monitoring at each revocation. It costs two more requests while the file is outdated.

Test: `status_includes_the_relays_that_an_outdated_network_file_lacks`.
