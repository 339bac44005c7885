# A member answers a key request without having synced the group

Row K13, rank 1. Status: fixed.

**Found by** a fixer (a model) who compared every sealing path with the guarantee.

**How it showed.** A member that lagged or had just resumed sent secrets to a requester whose removal or revocation was saved.

**Cause.** `answer_request` checked the requester against the member's own view, however old.

**Fix.** The requested keys wait in memory, at most 4,096, and make the group work. They are shared once it is synced, if the requester is still live.
Dropping the request instead would never answer it in a large group, because each attempt selects other members.

**Cost.** One round trip per answer, or the fallback's 3 s in a partition.

**Test.** `key_request_is_answered_only_after_a_sync_that_may_remove_the_requester`. `member_answers_a_key_request_once_…` now syncs the member first.
