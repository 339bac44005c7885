# Deliveries that the sync client makes late

Rows K60, K62, K63, K64, K65, K66, K71, K72 and K73, rank 2. Status: partly fixed.

**Found by** the simulator, the benchmarks and a review of changed tests.

## Fixed

| Row | Cause | Fix | Test |
|---|---|---|---|
| K63 | Low-power mode checked its connections once a minute. | The device pings its standby after 5 s of silence, in both modes. | `silent_loss_of_both_connections_is_repaired_within_the_promise` |
| K64 | If only the device's packets are lost, one more heartbeat arrives on each connection, so it noticed after 13 s. | The same ping, which needs both directions | `regressions/only-relay-damages-an-unsaved-event` |
| K62 | The only copy was on a home that both connections reported as unreachable, and the device did not dial it. | After 3 s it dials such a home every 6 s, if it is connected to another home of that group. | `regressions/member-carries-an-event-from-a-cut-home` |
| K60 | A relay corrupted fragments, and the device downloaded the same 64 KB from it again and again. A late offer repeated a finished download. | A download that has failed has one supplier, which is disconnected if it fails again. Late offers are withdrawn. | `known-failures/late-behind-a-corrupting-relay-on-2g`, still late with 1 of 24 seeds, because finding the supplier costs two downloads |
| K60 | The introductions in four members' key requests filled a 30 kbit/s link. | Attempts that repeat their responders have none. | `known-failures/late-key-on-a-narrow-link`, which is [still late](key-requests-fill-a-narrow-link.md) with 6 of 300 seeds |

**Cost.** An idle device uses 208 KB per hour instead of 110, and 164 instead of 23 in low-power mode, whose radio no longer sleeps. No device can
notice a dead connection within ten seconds without traffic that often. The traffic test's limits rose accordingly, and `leaving_low_power_mode_checks_the_connections_at_once` no longer requires a late delivery.
While a home is down, some devices send it a connection attempt every 6 s.

**Failed attempts.** Refusing a corrupting relay's offers instead of replacing it left rounds to fail on each of its paths in turn. Answering late offers from
a cache made the window grow, so that the next 64 KB came in one frame.

## Open

| Row | How it shows, and the cause | Expected failure |
|---|---|---|
| K66 | Edge and standby both hide an event. That gives the device the same input as a quiet group, and only comparing every group with a third relay every few seconds could tell. | `event_that_both_connections_hide_arrives_within_the_promise` |
| K60, K71, K73 | With several faults, timeouts and repeated uploads add up. Ten 16 KB uploads on 2G beside a dropping relay are up to 3 s late. Tried without success: with fragments from 8 KiB on instead of 20, that scenario was late with 13 of 32 seeds instead of 11, and seed 3057001978 with 29 instead of 31. | `known-failures/`: `seed-1002003447`, `seed-3057001978`, and with few seeds `seed-2000040970`. `seed-81874` and `seed-1000012285` are regressions again; the first is still 0.3 s late with 1 of 32 seeds, which CI does not run. |
| K72 | An edge omits events while the other relays are down, and only the repetition every 6 to 30 s finds the gap. Tried and rejected: a repetition after at most 8 s passes the test, but nearly triples the comparisons at the last relay of an ordinary outage, and that relay could lie in them too. | `event_that_the_only_reachable_relay_has_omitted_arrives_within_the_promise` |
| K65 | On a slow link, new messages wait behind other members' drafts, which a relay cannot tell apart. With fewer unsent bytes at the relay, 55 of 212 were still late, by up to 21 s. Fetches of announced events also fill the standby's initial window. Three attempts, of which none is in the product, against 8 late seeds of 24: comparing urgent messages through the standby left 8; a duplicate budget for every path left none, but made a partition with an omitting relay late; limiting those fetches to one second of the device's rate left none, but one unanswered fetch could then block the others for 15 s, and without counting overdue ones it left 3. | `urgent_message_overtakes_the_drafts_of_another_member_on_a_slow_link` |
| New | History requests leave 60 ms apart to stay within a relay's quota, so 300 groups without a home take 18 s. Not attempted. | `side_without_a_home_shares_the_histories_of_300_groups_within_the_promise` |
