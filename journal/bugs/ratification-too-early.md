# A ratification comes too early, from too junior an admin, or not at all

Rows K2 and K22, rank 1. Status: fixed.

**Found by** the simulator: a saved removal did not hold, a saved message was marked, and two scenarios dropped saved additions.

**Cause.** Three causes. The decider ratified a grant although it could not open the key with that user's removal. A joiner ratified the revocation of its own granter, and a later carrier voided
that ratification, which still closed the exclusion. And a ratification that revived an admin made a second one due, for which the review waited on a confirmation that had passed.

**Fix.** A ratification waits while an unopenable key follows a grant that it would revive. The seniority test also covers standing admin grants by excluded devices. Decisions repeat until none is due.
The first wait would let a removed admin withhold a key, add accomplices and then release it, so grants that arrive during the wait are rejected (`late_grants`).

**Cost.** Anyone with the topic can forge such a key. The joiner then stays visibly dropped until an admin readmits it. A junior admin leaves more ratifications to a senior one, who may be offline. The rejection of late grants has no test of its own.

**Tests.** The regressions `grant-is-ratified-without-its-removal-…`, `joiner-of-a-revoked-device-is-marked-…`, `joiner-ratifies-…` and `second-ratification-…`, each of which failed before.
