# A reply waits on a side of a partition without a home

Row K78, rank 2. Status: partly fixed.

Recorded as a limit by the developer (a model) of the relays. A stand-in stores a reply only with its whole thread, and the sender lacks the parent of a message that it may not read.

The sender now [requests such ancestors from the members](reply-to-an-expired-thread.md), so the reply is saved if any connected member on that side has them. The test is `stand_ins_save_a_joiners_reply_if_a_connected_member_has_its_thread`.

Fetching the thread in advance does not suffice. A joiner cannot recompute the wraps of keys from before its grant, and a stand-in stores no message under an incomplete key.
The expected failure is `stand_ins_save_a_joiners_reply_although_no_other_member_is_connected`.

Since [replica sets](../replica-sets.md), the first three fallbacks have every key with its wraps, so they save the reply without another member (`control_replicas_save_a_joiners_reply_although_no_other_member_is_connected`). The expected failure now needs all six replicas to be down.

If nobody on that side has the thread, the reply is delivered to the members that can show it, and saved after healing. A receipt without the thread would call an event saved that an entitled recipient could never apply. A stand-in cannot tell two histories apart: in one the homes store the top of the thread, and in the other its only copy was on a phone that has been destroyed.

The other half of the row, incomplete answers after all three homes have been replaced, is true and required: those homes have not copied the topic yet.
