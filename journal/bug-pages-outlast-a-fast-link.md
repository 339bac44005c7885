# Pages from a fast link delay urgent messages after a fall to 2G

Row: new, rank 2. Status: partly fixed.

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** A link fell from 20 Mbit/s to 2G during a download. Urgent messages then took 20 to 26 s in both directions.

**Cause.** About 650 KB of pages had been requested, and TCP lost many of their packets. Live events and comparisons waited behind them.

**Fix.** The device replaces a connection that has been fast, if one frame takes 2 s while over 60 KiB are requested. The new connection has not been fast, so that cannot repeat.

**Failed attempt.** The relay's clock after each page showed the lag too late, because a page took 7 s. The windows had also expired by then.

**Open.** In seven runs, sends took at most 2.2 s. An incoming message still took 11 to 17 s in two of them, which is not traced.

**Cost.** A handshake if a fast download stalls for 2 s.

**Test.** `repro/sync/download_delays_urgent_messages_after_a_fall_to_2g`, which depends on timing.
