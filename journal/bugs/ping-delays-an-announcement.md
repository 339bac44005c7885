# The answer to a ping delays the announcement that reveals a silent edge

No row, rank 3. Status: fixed.

**Found by** the simulator. One more event at the start of `silent_edge_is_replaced_within_two_seconds` moved the phase of the standby's pings, and the delivery took 2.15 s.

**Cause.** A relay announces at once to a connection that it has not written to for 2.5 s. An idle device pings its standby every 5 s, and the answer counted as a write. Half of the time, the announcement therefore waited up to 2 s for its turn.

**Fix.** Only the writes that the sweep starts count (`shard/session.rs`). My first guess was a false failover at the join, which the frames ruled out.

Prompt announcements also start the fetches of a flooded edge's events sooner, and `draft_is_sealed_while_live_events_exceed_the_downlink` then took 5.05 s of its 5. While drafts wait, downloads of messages now pause from the first late
sample of a live stream, and not only once its connection is closed.

**Cost.** One more time per connection, and at most one more write in 2.5 s to a connection that only gets responses.

**Test.** `ping_of_an_idle_standby_delays_no_announcement` tries ten phases.
