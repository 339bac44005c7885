# With connections shorter than the backoff, orphans are never requested again or expired

Row N120, rank 2. Status: fixed.

**Found by** an independent tester (a model) of long time spans.

**How it showed.** After 9 days of 30-minute connections, the request count had stopped at 25 and nothing had expired.

**Cause.** The client told the gate of connected time only when the next root was due, and discarded the sum when it lost its edge.

**Fix.** It reports the sum when it loses the edge, and every five minutes, which bounds what a restart loses. Keeping the sum for the next connection
would have shortened that connection's first delays, such as the one before a review.

**Cost.** One commit per five minutes and per disconnection, while something is missing. A device whose process never runs for five minutes, and is killed while connected, still makes no progress.

**Tests.** `short_connections_count_toward_a_backoff_and_each_expedites_the_requests`.
