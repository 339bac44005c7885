# A LAN message is late behind hung relays

Rank 3. Status: fixed. It was a regression of `71b28aa`, which closed a leak.

**Found by** an independent tester (a model) of that change.

**How it showed.** While relays accepted connections and never answered, each isolated LAN message waited 6 s plus two round trips: 10.8 s at 2.4 s.

**Cause.** Every pending handshake counted as progress, also one that had been unanswered for half a minute.

**Fix.** If a handshake was overdue just before the draft, the wait is at most 8.5 s, as after a start. A hung relay that resumes answers the pending handshakes
in half a round trip. A first acceptance after an outage still extends the wait in full, so the leak of a slow uplink that returns stays closed.

**Regression.** A review (by a model) found that the limit also cut off the slow handshake of a relay that had just restarted. The reset of a pending
handshake now lifts it (`peers_do_not_stand_in_for_hung_relays_that_have_restarted`).

**Cost.** While another relay is still hung, or if no reset arrives, a new handshake must end in 8.5 s. That needs a round trip below about 3.4 s.

**Tests.** `peers_stand_in_within_ten_seconds_while_distant_relays_stay_hung`, and `repro/sync/lan_message_is_late_behind_hung_relays`.
