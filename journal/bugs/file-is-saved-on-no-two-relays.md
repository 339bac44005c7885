# An operation was `saved` before two relays had what its recipients need

Rows N28, N29 and N30, rank 1. Status: fixed.

Found by independent testers (models) of the relays and of the operator's tools.

| Row | How it showed |
|---|---|
| N28 | A home filled up during an upload. The file was `saved`, and one of its two listed relays had only the last chunks. |
| N29 | A message was `saved` while its new group's invitations waited for a lookup. The sender was lost, and nobody ever found the group. |
| N30 | The receipt of a destroyed and removed relay was one of the two. |

## Cause

Each upload was deleted at its own second receipt, from any relays, and an operation was saved when it had no upload left.

## Fix

`store/saving.rs` derives the state. An upload of an operation keeps its row and its receipts. The operation is saved when the
intersection of those, within the current directory, has two relays, and the device has no unsaved control event or invitation of the
group. Only the status waits: everything is uploaded as before, so a partition still delivers.

If the intersection is too small, the events that the two latest signers lack move to the end of the queue. The same happens when the
publisher has stopped at a receipt that no longer counts, so the publisher needs no knowledge of directory changes.

The first two receipts of each batch come from whichever homes are fastest, so their intersection over a file is usually too small even
on a healthy network. Edges already forwarded the third receipt, and the publisher now reports it while chunks are queued. Steering
batches to a fixed pair was the alternative, but an edge chooses the holders, and one slow home would then delay every file.

The waiting operations are checked at each commit, not at each place that releases or drops an invitation, so that no later
change can miss one. Any unsaved invitation of the group counts, not only an earlier one: positions are assigned when an invitation is
released, so they do not show its age.

The first version counted an invitation only until it entered the upload queue, so on a slow link N29 remained. An independent tester (a model)
showed that with `history/message_is_saved_while_invitations_are_uploading`. The upload now names its group. Key shares still do not count: a device that
lacks one requests the keys from any member.

## Cost

A change of holders during an upload repeats the part before it. The first messages of a new group are `saved` one round trip after
the lookup. A file that an earlier release had partly uploaded is judged by its remaining events only.

## Tests

`saving::*` in the engine tests, and `publishing::every_receipt_of_a_chunk_is_reported` for the third receipt.
`outbox::operation_is_saved_by_two_distinct_relays_across_a_restart` now lists its relays and saves its group first.
