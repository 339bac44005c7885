# A restored draft replaced or marked a saved message

Row N108, rank 1. Status: fixed.

Found by an independent tester (a model) who followed up leads.

Two messages with one operation ID were treated as copies, and the first in display order was shown. A cancellation frees an
idempotency key, so a cancelled draft in a backup hid the different message that had reused the key. A copy that a revoked phone
sealed under an older key hid the saved one, and showed it as `after_removal`, without its alarm. A removed member could have
replaced its messages in the same way.

Messages are now copies only if class, parent and content are equal too. Among copies, an unmarked one is shown first, and the choice
is made again whenever a mark changes. Both rules are functions of the applied events, so devices still agree. A recipient cannot
compare two files before it downloads them, so the sender of a file with a key hashes the bytes into the message's operation ID.
The table `draft_copies` is ordered by the selection rule, so an author who sends thousands of copies costs one index lookup each.

A mistake on the way: the first commit recorded a copy's mark only on its arrival, because the file with the marks was being changed
by someone else. The simulator's convergence check found the disagreement within minutes. That check now expects the new rule.

A second tester (a model) found that the feed still called the unmarked copy a duplicate if the marked one had arrived first, so bots
never got the message; the first unmarked copy is no longer a duplicate. It also found that an upgraded store kept what it had hidden
under the old rule. Opening a store now compares those copies again.

Tests: `restores::cancelled_draft_does_not_hide_the_message_that_has_reused_its_key` and
`restores::copy_that_is_marked_after_a_removal_does_not_hide_the_saved_one`.
