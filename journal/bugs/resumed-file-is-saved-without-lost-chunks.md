# A file whose upload resumed after the loss of its relays' disks was `saved` without its first chunks

A lead of the operator's tools, rank 1. Status: partly fixed.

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

**What remains.** The receipts still count if the upload ends before a comparison with a complete holder, or if all disks with the chunks are lost while the sender keeps its connections to other relays.
Closing that needs the disk's identity in each receipt, which changes the protocol.

**Test.** `operator/resumed_file_is_saved_without_its_lost_chunks`.
