# The first relay of a grown network returned to its first directory

Two new finds, ranks 1 and 2. Status: fixed.

Found by independent testers (models) of the relays and of the operator's tools. A network began with one relay and grew. On an empty disk that relay was ready at once, with no event,
and admitted revoked credentials. If an earlier release had added the others, it stayed so for good.

**Cause.** Its configured directory dated from its installation and listed only itself, so it was a majority and confirmed that. Since
[3fef5fc](upgraded-network-accepts-outdated-directory.md), a confirmed relay takes changes without a history only from relays that it lists, and this one listed none.

**Fix.** A relay writes each newer directory beside `directory_file` too, which is outside `data_dir`. A new disk therefore starts with the current relays and revocations.

A machine can still be installed from old files. A majority of empty disks now only *presumes* a directory, which a marker file records. Such a relay takes changes without a history from any relay
whose directory goes back to a disk of an earlier release. That cannot admit a branch into a new network, in which every relay is presumed. A relay that was complete only because it was
alone is no longer caught up once its directory has others.

| Rejected | Why |
|---|---|
| Let any confirmed relay vouch | A removed relay that has got a branch from an outdated copy would pass it on. |
| Overwrite `directory_file` | That was our first fix. An independent tester (a model) showed that it replaces a symbolic link, so later revocations by file were ignored (`operator/relay_replaces_a_linked_directory_file`). |
| Treat version 1 as the ancestor of everything | It is true, but a relay may be installed after other changes. |
| Refuse to create a network of one relay | Existing ones remain, and two of the first three disks have the same effect. |

**Cost.** A relay writes a file beside its configuration. The peer frame has three states instead of two.

**A machine that is installed again.** A relay on an empty disk whose files list only itself has the same bytes as at the first start of its network, so only the operator can tell the two apart.
It now admits no device until `hoska network publish`, which authenticates with the operator key for such a directory. A credential would not do, because it may be the revoked one.
A relay that runs inside the operator's directory, as those of `cluster up` do, compares with the operator's `directory.json` instead. The cost is one more command when a single relay is first installed.

**Tests.** `only_relay_of_a_copied_directory_admits_no_device_until_the_operator_publishes`, `operator/reinstalled_first_relay_admits_a_revoked_credential`,
`first_relay_of_a_grown_network_admits_no_device_on_an_empty_disk`, `presumed_first_directory_yields_to_that_of_an_upgraded_network`, and the scripts
`operator/upgraded_relay_keeps_its_first_directory` and `operator/first_relay_confirms_its_single_relay_directory`.
