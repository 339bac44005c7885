# An addition silently loses against a concurrent removal

Rank 2. Status: open, not attempted.

The simulator found it with seed 2057000149, once it checked queued grants. Two admins remove one user at once. The first then removes the second
admin and adds the user again. The call succeeds, and the user is no member afterwards.

The cause is not traced. Probably the grant does not follow the second removal, which therefore wins. The checker may also be too strict here.

Expected failure: `open-violations/addition-loses-against-a-concurrent-removal-2057000149.jsonl`.
