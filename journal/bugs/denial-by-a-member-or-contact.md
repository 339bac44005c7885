# A member or the holder of a contact can stop sending or grow a store

Rows K36 to K39 and K68, rank 2. Status: open, except for [false reports of a removal](false-removal-report.md) and [notices that defeated a reset](false-notice-defeats-a-reset.md).

**Found by** reviews (models) of the code; see [unverifiable-claims.md](../unverifiable-claims.md) and [independent-review.md](../independent-review.md).

| Row | One history | The other | The outcome, and what the user sees |
|---|---|---|---|
| K36 | A member reports an event that this device cannot read, and that drops its user or needs a later release. | The member lies, with the same bytes. | Drafts wait, because ignoring a true report seals for removed users. `blocked_by` names the member, and its removal releases them. |
| K37, K68 | The rest of a filled revocation inbox has a revocation. | It has only junk. | The lookup reads on, and drafts wait. A page limit would let the same flood hide the revocation. Anyone with the contact must be able to write there, because relays know no users. |
| K38 | A stranger's log precedes a group of that user. | No such group follows. | The log is kept. Discarding it sealed for an excluded phone in seed 2004101302. It is no larger than its notice, which is stored anyway. |
| K39 | A former member's control event was delayed, and a joiner's events depend on it. | It is backdated. | It is kept, and changes no member. A quota made histories depend on arrival order; see [open-exclusions.md](../open-exclusions.md). |

**Not tried.** Each log in a notice also makes its recipient load all of its groups (K38). An index from users to groups would avoid that.

**Tests.** The expected failures in `mishaps/open_standing.rs`, and the simulator's `filled_revocation_inbox_delays_no_addition`, in which 2 MB of junk holds a draft on 2G for over 15 s.
