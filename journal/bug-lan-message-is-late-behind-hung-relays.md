# A LAN message is late behind hung relays

Rank 3. Status: open, not attempted. It is a cost of `71b28aa`, which closed a leak; `f0017b5` delivers at once.

An independent tester (a model) of that change found it. While relays accept connections and never answer, each isolated LAN message waits 6 s plus
two round trips: 10.8 s at a round trip of 2.4 s. `iter_redial_deadlines` has no bound, and one would let a LAN peer stand in for a slow relay again.

Script: `sync/lan_message_is_late_behind_hung_relays`, which failed in two of two runs.
