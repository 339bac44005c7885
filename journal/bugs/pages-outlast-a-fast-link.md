# Pages from a fast link delay urgent messages after a fall to 2G

Row: new, rank 2. Status: fixed.

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** A link fell from 20 Mbit/s to 2G during a download. Urgent messages then took 20 to 26 s in both directions.

**Cause.** About 650 KB of pages had been requested, and TCP lost many of their packets. Live events and comparisons waited behind them.

**Fix.** The device replaces a connection that has been fast, if one frame takes 2 s while over 60 KiB are requested. The new connection has not been fast, so that cannot repeat.

**Failed attempt.** The relay's clock after each page showed the lag too late, because a page took 7 s. The windows had also expired by then.

**Second cause.** An incoming message still took 11 to 17 s in four of ten runs. A trace of the frames showed that its fetch waited for 7 s behind those of the chunks.
Every first fetch was urgent, because an ID does not show its class. A fetch that supplies a chunk now gives all its parts the priority of messages.
The slowest message of eight further runs took 5.7 s.

**Cost.** A handshake if a fast download stalls for 2 s. At 4 Mbit/s with a stall of 2.5 s after every 4 s, 10 MiB took 39.5 s, against 36.8 s at `f0017b5` (one run each).

**Tests.** `omitted_urgent_message_overtakes_the_download_of_a_file`, and `tests/reproductions/sync/download_delays_urgent_messages_after_a_fall_to_2g`.
