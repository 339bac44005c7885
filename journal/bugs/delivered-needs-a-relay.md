# A direct message that arrived over a LAN shows only "Sending"

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the web client.

**Cause.** The footer showed Delivered only in place of Saved. The notice about imports also presumed a file.

**Fix.** Delivered follows from the acknowledgment alone, and Sending stays beside it until two relays have the message. The notice names both sources.

**Tests.** "a direct message is Delivered without a relay"; `tests/reproductions/web/lan_direct_message_*`.
