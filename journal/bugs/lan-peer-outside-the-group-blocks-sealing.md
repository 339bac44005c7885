# A LAN peer that is not in a group keeps its drafts queued

Row: new, rank 1. Status: fixed.

**Found by** the control of the script for N75, which began to fail. It is a regression of the rule that sealing needs
recent rounds, and was never released.

**How it showed.** Nine seconds after an unrelated device had connected, an offline device sealed nothing more.

**Cause.** A topic is as current as with the slowest peer, and sealing needs the inbox too. Only the group's peers
repeated the round of the inbox.

**Fix.** While any group has work, every peer repeats it.

**Cost.** One comparison per peer every few seconds while drafts wait.

**Test.** `tests/reproductions/sync/lan_peer_outside_the_group_blocks_sealing`.
