# A member or the holder of a contact can stop sending or grow a store

Rows K36 to K39 and K68. Status: not reached.

**Found by** reviews of the code; see [unverifiable-claims.md](unverifiable-claims.md) and [independent-review.md](independent-review.md). No script was written for them.

| Row | Cause |
|---|---|
| K36 | A device believes a live member's report of an event that it cannot read. A true and a false report are the same bytes, and ignoring a true one seals for removed users. A false [report of a removal](bug-former-member-has-the-wrong-state.md) also fails queued drafts. `blocked_by` names the member. |
| K37, K68 | A lookup has no page limit, and anyone with a contact and a credential can fill a revocation inbox. A limit would let the same flood hide a revocation. |
| K38 | Each verified log in a notice is kept, and compared with every group. |
| K39 | Valid control events are kept, because later ones can depend on them. |
