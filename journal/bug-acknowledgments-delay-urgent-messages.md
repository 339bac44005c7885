# Hundreds of acknowledgments precede an urgent message

Rank 3. Status: fixed.

**Found by** an independent tester (a model) of the sync client, by calculation.

**How it shows.** After a long absence, a device with hundreds of direct conversations queues one acknowledgment for each. On 2G, each takes about 60 ms ahead of an urgent message.

**Cause.** Acknowledgments are control events, which have the highest priority.

**Fix.** Once 32 control events wait, further acknowledgments are queued with the ordinary messages.

**Rejected.** Queueing all of them there would put the acknowledgment of an urgent message behind the device's own backlog.

**Cost.** That still happens to the acknowledgments beyond the 32.

**Test.** `bounded_number_of_acknowledgments_precedes_an_urgent_message`.
