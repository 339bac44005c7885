# Review of returning relays, bursts and the write path

A model that wrote none of it read the changes from `0b30a5ae` to `fc2546ce`, and tried them on release builds without LTO. The stores were on tmpfs, and the load average was 20 to 250 on 32 cores.
It found no lost message, no leak and no false confirmation.

## Finds

| Find | Before | With the change | State |
|---|---|---|---|
| Bursts of 110 to 150 messages every 8 to 15 s, on 56 kbit/s with a round trip of 500 ms: runs with a delivery over 10 s | 1 of 10, up to 15.3 s | 10 of 20, up to 17.3 s | Fixed by `9143743e`: 2 of 10, up to 10.1 s |
| [A reader regains its route](../tests/reproductions/sync/reader_listens_late_on_the_other_side_of_a_partition.md) to a partitioned zone with a failed relay: runs over 10 s | 1 of 15, up to 11.6 s | 5 of 15, up to 14.7 s | Open after `96bb9bb4`: 4 of 12, up to 13.9 s |
| [A PDF of empty Deflate blocks](../tests/reproductions/clients/empty_deflate_blocks_stall_the_device.md): the longest read during its send | 0.1 s, but 20 s as DOCX | 21 to 30 s | [Fixed](bugs/encoded-photo-keeps-its-position.md): refused within 2 s |
| A scan of 1,100 one-bit A4 pages | Not searched | Refused, since each image counts with up to 256 KiB | [Fixed](bugs/encoded-photo-keeps-its-position.md) |
| A photo in a PDF after a truncated stream, or in ASCII85 with `octet-stream` after its filter's name | Not searched | Sent with its position | [Fixed](bugs/encoded-photo-keeps-its-position.md); both files were crafted |

My first three runs of the second row were all late, and those of the old build all timely. That overstated the difference, because the phase of the probes decides.

## Tried without a find

- **A message saved only in an isolated zone** of nine relays, with a removal outside it. The zone returned unchanged, restarted, with one wiped disk, to a wiped zone, to full survivors, to one zone only, or in one direction.
  All readers had every message, and the remover a cutoff, within 6 s. A rolled-back zone had lost its own messages by construction, and hid none of the others.
- **Thirty SIGKILLs** per run during a catch-up of 60,000 messages with sends, on a plain and a locked store, each also on a full disk that grew in steps. No feed entry that had been returned changed, and every accepted send arrived once.
  `read --all` equalled pages of 777, and so did the feed's messages.
- **An admin's retraction** erased nothing while relays were paused, and waited without using the CPU. It erased after their return, with one relay down, and under traffic.
- **PDF files:** four real ones and 42 fonts were sent. Files that expand to gigabytes, or have a million streams, ended within a second and 141 MB.

## Only read

- **Joined page writes** are sound. Every read, truncation and sync writes the batch first, and `synchronous` is never off, so the database is synced before its journal is truncated. The order depends on that setting, and nothing asserts it.
- A released message is compared with its ID before its verdict is used. A deferred checkpoint follows the sync of the WAL.
- A send without an error is still not `saved`. One whose earlier upload no relay ever answers now shows no reason.
- A deferred review delays the cutoff, and not the rotation.
- Two edges that both miss two relays suspend a device's repetitions even if the replicas reach those. Its cutoff then waits for the partition.

Not run: power loss, a corrupt event in a downloaded page, a relay that never finishes copying, and the delayed reports of an overloaded relay.

## Changed tests and checkers

| Change | Verdict | Reason |
|---|---|---|
| `check/` excused an addition for any time without a quorum | **Weaker, and reverted** | Only a group that holds its drafts documents that wait. The run with 13.1 s therefore stands as a failure. |
| `check/` excuses holding groups, applicants before their first group, and 10 s after a relay is added in an outage | As strict for the earlier workload | Only new populations and faults get them. The rules `hold` and `quorum` check the other direction. |
| `no-loss` matches sends by key, and `integrity` skips corrected texts | As strict | `integrity` still compares every other text, `corrections` those, and a row without content counts as absent. |
| A refusal with status 409 is recorded instead of raised | As strict | It fails `responses` unless a retraction or an exclusion explains it. |
| The clean record has one violation of `coverage` | As strict | The count is exact, and the old record has no correction. |
| All hosts start before the settlement's wait | Slightly more lenient | Early hosts get longer to converge. No promise is timed there. |
| `corrections.rs` syncs before it expects an erasure, and an admin now erases | As strict | The behaviour changed. The negative cases sync too, so they cannot pass for lack of evidence, and a new test covers that lack. |
| The PDF test and the urgent message's test lose `should_panic` | Stricter | The PDF is now well-formed, with three lists of filters. |
| The test of unreachable reports bounds their rate instead of their number | Weaker, as the product is | Heartbeats follow again, and no test bounds the total. |
| The digest tracker's model makes a third of its replicating seeds incomplete | As strict, but blind to `is_copying` | Those seeds are odd, so all replicas converge before the assertion. An event that stays only on the lagging replica is not modelled. |
| `World` gains `backlog_time`, `late_links` and `queue_idle_times` | As strict | The defaults keep the earlier behaviour. With the last, each connection has the link's whole rate, which is more than fair queueing gives. Only `slow_downlink.rs` uses it. |
| The benchmark's kernel timers | Removes the emulator's error | No timer is early. Each direction may still release a segment 0.5 ms early, and the uplink adds only one such slack, so a path can be 0.5 ms too fast; late timers used to hide that. Latencies fall by about 2 ms without a change of the product. |
| Protocol versions, `Refused.error`, `zone_count`, `unittest discover` | Set-up only, or stricter | |
