# A file whose upload resumed after the loss of its relays' disks was `saved` without its first chunks

A lead of the operator's tools, rank 1. Status: fixed, except for a rollback.

**Found by** an independent tester (a model), by reading. With a script, the reader got 522 of 1,024 chunks of a file that had just become `saved`.

**Cause.** A receipt names a relay and not its disk, and a repair skips events that have a row in the upload queue.

**Fix.** While a file has receipts and is unsaved, the device compares the group's chunks once on each path to a complete holder. A holder that lacks a chunk loses its receipt for it, and a chunk
with fewer than two is uploaded again.

| Rejected | Why |
|---|---|
| One holder's answer discards all receipts | One omitting relay would restart the upload at every reconnection. |
| `saved` waits for that comparison | No holder is complete while two relays are down, so no resumed file would be saved then. |
| Upload again whatever no comparison has covered | A large file on a slow link with restarts would never finish in that state. |

**Cost.** One list of the group's chunks, about 12 bytes each, per path and connection during an upload.

**What remained.** The receipts still counted if the upload ended before a comparison with a complete holder, or if all disks with the chunks were lost while the sender kept its connections to other relays.

**Second fix.** Each relay store draws a `store-id` when its log is empty, and every receipt signs it. A file is saved only when the same two stores have signed for all its events.

| Rejected | Why |
|---|---|
| A new ID at each start of the relay | It would cover rollbacks too, and need no file. But a rolling restart would repeat every unfinished upload, and one of 16 MiB takes 45 minutes on 2G. |
| A stored receipt without an ID matches any store | That leaves the bug for uploads that span the upgrade. Such receipts match each other, so only a file that is half uploaded at the upgrade repeats its first half. |

**What remains.** A snapshot keeps its ID, so a rollback of two relays during one upload is found only by the comparison.

**Tests.** `operator/resumed_file_is_saved_without_its_lost_chunks`, and `receipts_from_a_replaced_disk_do_not_add_up_with_those_of_its_successor` in the engine's tests.
