# A LAN message is late behind hung relays

Rank 3. Status: open. It is the cost of `71b28aa`, which closed a leak.

**Found by** an independent tester (a model) of that change.

**How it showed.** While relays accepted connections and never answered, each isolated LAN message waited 6 s plus two round trips: 10.8 s at 2.4 s.

**Cause.** Every pending handshake counted as progress, also one that had been unanswered for half a minute.

**Failed fix.** If a handshake was overdue just before the draft, the wait was limited to 8.5 s. A review (by a model) found that this also cut off the slow handshake
of a relay that had just restarted. The reset of a pending handshake then lifted the limit. But beside another hung relay, or without a reset, a round trip above 3.4 s
still let the device seal for a removed member. The limit was removed, because a leak is worse than a delivery that is 0.8 s late.

**Why no rule keeps both promises.** A hung relay and one that has restarted both accept the connection. They differ only when the second ends its handshake.

**Tests.** The expected failures `peers_stand_in_within_ten_seconds_while_distant_relays_stay_hung` and `tests/reproductions/sync/lan_message_is_late_behind_hung_relays`.
