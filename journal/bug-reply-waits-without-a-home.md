# A reply waits on a side of a partition without a home

Row K78, rank 2. Status: partly fixed.

Recorded as a limit by the developer (a model) of the relays. A stand-in stores a reply only with its whole thread, and the sender lacks the parent of a message that it may not read.

The sender now [requests such ancestors from the members](bug-reply-to-an-expired-thread.md), so the reply is saved if any connected member on that side has them. That path has a test for expired threads, and none for a partition.

If nobody on that side has the thread, the reply is delivered to the members that can show it, and saved after healing. A receipt without the thread would call an event saved that an entitled recipient could never apply.

The other half of the row, incomplete answers after all three homes have been replaced, is true and required: those homes have not copied the topic yet.
