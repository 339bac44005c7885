# A draft is sealed without a reachable relay whose connection has just closed

Rank 1. Status: fixed.

**Found by** a reading of `discard_oversized_pages`, and then shown on the virtual clock.

**How it showed.** In a partition, a device was connected to both sides, so no two complete holders confirmed its group. The connection to the side with a
removal closed, and the next draft was sealed after the other side's answer alone.

**Cause.** The fallback needs an answer on every current connection, and its time for dialing had long ended. Only `relieve_downlink` restarted that.
The replacement of a connection that owes oversized pages did not, and neither did a reset.

**Fix.** Both replacements share one function, which restarts the fallbacks. Any other loss of a responsive connection does so too, once per wait,
so that a relay which keeps closing connections cannot block drafts.

**Cost.** Without a confirmation, a draft waits up to 3 s and four round trips more after a relay is killed.

**Test.** `relay_whose_connection_has_closed_is_redialed_before_a_draft_is_sealed`.
