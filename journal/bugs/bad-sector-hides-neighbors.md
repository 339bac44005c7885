# One unreadable block hid hundreds of intact events

Row N3, rank 1. Status: fixed.

Found by an independent tester (a model) of the relays. One bad block of 4 KiB made some 630 readable messages unobtainable.

## Cause

Adjacent records share one read of up to 1 MiB, and its failure counted for all of them. Only a replacement ever cleared the mark of a damaged event.

## Fix

After a failed read, each record of the span is read alone. Each step of the scrub also reads 64 of the marked events again, and clears those that are intact.

Two leads of the same tester were bugs too. A dependency that was known to be damaged still satisfied its dependents, so a relay signed for messages
whose key it could not serve; it now counts as missing. And a replacement whose commit failed for lack of space left the mark cleared; it is now restored.

## Cost

A bad sector costs one failed read more per request. A message whose key is damaged on two homes waits until one has a replacement.

Tests: `unreadable_record_hides_no_other_and_returns_when_it_is_readable`, `no_receipt_covers_a_message_whose_key_is_damaged`.
