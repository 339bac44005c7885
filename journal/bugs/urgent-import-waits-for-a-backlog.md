# An urgent message from a file or a LAN peer waits for ordinary uploads

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of the request history: `history/lan_urgent_message_waits_for_the_gateways_backlog` (41 s on 2G) and
`history/imported_urgent_message_waits_for_an_earlier_import` (over 60 s). Imported removals waited in the same way, and so did the
imported parent of an urgent reply (`history/urgent_reply_waits_for_an_imported_backlog`, 30 s).

**Cause.** All imports shared one lane below the device's own messages, in the order of loading. Also, no round could upload while any repair of its
topic was active, whatever its class. The fix of N73 had changed only the order between imports and the device's own chunks.

**Fix.** Imported control events and urgent messages have a lane above ordinary messages, and imported chunks one below other imports. A round waits
only for repairs of its own class or a more urgent one. Held imports leave the urgent lane once relays refuse one of their topic, so orphans cannot
keep the device's own messages waiting. A missing dependency moves from an unsent repair into the lane of the event that needs it.

A tester (a model) of this fix found that the imported control events of other groups still came first (`history/imported_urgent_message_waits_for_other_groups`, 31 s).
The lane now loads urgent messages first, and their own dependencies follow a refusal. The device's own control events keep the higher priority. A test with
200 KB of them on 2G did not make an urgent message of another group late.

**Test.** `imported_urgent_message_overtakes_the_imported_control_events_of_other_groups`, `import_overtakes_every_backlog_of_a_lower_class`, `parents_of_urgent_replies_overtake_an_imported_backlog`, and the four scripts.

**Cost.** A courier's own ordinary messages wait for the membership events that it carries and relays lack.
