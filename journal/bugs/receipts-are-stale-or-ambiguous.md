# Receipts miss an acknowledgment, and do not tell namesakes apart

Row N96, rank 2. Status: fixed.

Found by an independent tester (a model) of the web client. "Delivered to 0 of 1" stayed after the acknowledgment, and
two Marias looked the same.

**Cause.** A notice was tested against the old window while a new one was being read. Names were compared byte for byte,
and receipts had no IDs.

**Fix.** A notice during a refresh marks the window stale. Receipts show IDs, and so do authors and the urgent bar if a
member's name is equal after normalization.

**Rejected and left.** Letters of different scripts that look alike are not detected.

**Tests.** "an acknowledgment during a refresh is shown", "names that look equal get the user's ID";
`tests/reproductions/web/acknowledgment_during_refresh_*` and `same_name_has_no_id`.
