# A LAN peer stands in for relays on a suddenly slow link

Rank 1. Status: narrowed. The rest is a case of [K13](cut-off-sender-seals-for-a-removed-member.md).

**Found by** an independent tester (a model) of the sync client.

**How it shows.** A device with a LAN peer seals for a removed member if no relay responds within its wait, although one would have later.

**Fixed part.** After an outage the wait is 6 s, but a round trip of 4 s already leaked. A device keeps four unanswered attempts, and later ones displaced
those that the draft had started. The first attempts to two relays after a draft are now kept for the whole wait
(`attempt_that_follows_a_draft_is_kept_until_peers_stand_in`). That costs up to two more pending connections per waiting group, and twelve in all.

A relay that returned beside a hung one had only 3.4 s. One cause was a [limit on the wait](lan-message-is-late-behind-hung-relays.md), which is gone. The other was that the
wait followed the fastest acceptance, which the hung relay had given long before. It now follows the slowest one since the draft
(`peers_do_not_stand_in_for_a_relay_that_returns_beside_a_hung_one`).

**Evidence of unreachability.**

| Candidate | Why it does not suffice |
|---|---|
| A refusal, a missing route, an ICMP error | The device uses it. But a router or a radio link that has lost its uplink usually drops packets silently. |
| The kernel's retransmissions | They count the same missing acknowledgments. |
| The LAN peer's own attempts | They cross the same uplink, or the peer is in offline mode. |

A link that delays every packet by T and one that drops every packet give the device the same input until T. No rule therefore delivers within ten seconds
in the second history and waits in the first.

**Options for the rest.**

| Option | Verdict |
|---|---|
| Peers stand in only after refusals, or in offline mode | A LAN behind a silent uplink would never deliver, which S10 and `sync/lan_message_waits_after_the_uplink_is_lost` require. The user's way out, offline mode, seals for the same member. |
| A fresh key per LAN message, whose wraps for absent members are released after a sync | It would close K13 for LANs. But any holder can rebuild wraps, and relays store no message under a key without them, so it needs a new key format. Not built. |

**Test.** The expected failure `peers_do_not_stand_in_after_a_sudden_delay`.
