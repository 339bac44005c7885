# Relays count as unreachable after they have returned

Rows: new, rank 1. Status: fixed.

**Found by** independent testers (models) of the core and of recorded histories.

| How it showed | Cause | Fix |
|---|---|---|
| A message that was written just after the uplink had returned was sealed for a removed member. | LAN peers stood in until a new handshake had ended. | A group's first waiting draft ends the backoffs. Peers confirm that group once the attempts since then have failed. |
| The same after a suspension of 1 s, during which a partition had ended | The expired fallback survived the suspension, so one incomplete relay allowed sealing. | A suspension restarts the fallbacks, the timeouts of paths and the attempts. |
| Sealing continued for up to 9 s after a further relay had connected. | The fallback's sync time stayed valid. | A new connection revokes it. |
| By reading: a device with an old draft joins a network that has both a LAN peer and an uplink. | The attempts since the draft had failed long before, and the peer answers first. | The first bytes of a peer after 6 s without any restart the wait of every group. |

A draft that joins an earlier one of its group shares that one's wait. The earlier one was written during the outage, and reaches the same members.

**Failed attempt.** The first fix waited 2.5 s for every attempt, and still leaked at a round trip of 3 s (`sync/lan_peer_stands_in_after_a_slow_uplink_returns`).

**Cost.** Unless the device is in offline mode, a message on a LAN without relays takes 6 s, or 2.5 s if attempts are refused. The thread that notices suspensions
also runs while a topic has no confirmation.

An independent tester (a model) found that a peer which stays for under 6 s each time never gets a draft (`clients/short_lan_connections_never_deliver_a_draft`).
One restart per draft would deliver it, but would leak whenever the uplink comes with the second peer. The draft stays `queued` instead.
The expected failure is `peer_that_connects_briefly_gets_a_draft_whose_attempts_have_failed`.

**Tests.** `peers_do_not_stand_in_for_a_draft_that_follows_the_return_of_relays`, `other_relays_are_dialed_again_after_a_short_suspension_in_a_partition`,
`new_connection_ends_the_sealing_without_a_confirmation`, `first_peer_does_not_stand_in_on_the_failed_attempts_for_an_earlier_draft`. Scripts: `sync/lan_peer_stands_in_after_the_uplink_returns`, `history/fallback_survives_a_short_suspension`.
