# Hundreds of acknowledgments precede an urgent message

Rank 3. Status: fixed.

**Found by** an independent tester (a model) of the sync client, by calculation.

**How it shows.** After a long absence, a device with hundreds of direct conversations queues one acknowledgment for each. On 2G, each takes about 60 ms ahead of an urgent message.

**Cause.** Acknowledgments are control events, which have the highest priority.

**Fix.** Once 32 control events wait, further acknowledgments go to a lane of their own, after urgent messages and before ordinary ones.
They have the upper half of the control positions, and their own cursor in the publisher.

**Failed attempt.** The first fix queued them after the ordinary messages. An independent tester (a model) of the relays showed that 28 of 60 then waited 81 s for the device's own backlog.

**Tests.** `bounded_number_of_acknowledgments_precedes_an_urgent_message`, and `tests/reproductions/sync/acknowledgments_wait_for_the_recipients_drafts`.
