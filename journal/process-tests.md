# Process tests without timing assertions

## Problem

The tests in `crates/hoska/tests/process` kill real processes. They must hit the interesting moment and still pass on a
loaded two-core machine. Pinned to two cores of a busy machine, 49 of them took 74 s.

## Killing a device in the middle of a cascade

The first version polled the status until a threshold of applied events and then sent SIGKILL. It checked every kill by
opening the store without resuming it, and required three distinct intermediate states. It failed that requirement: 24
kills found one state, 8,127 of 10,000. I had assumed many small commits. A commit has 4,096 events, the import itself
makes the first, and a status call waits for the next, so polling could only observe the end.

The replacement keeps the requirement. It uses 20,000 messages behind 50 rotations, times one uninterrupted cascade, and
spreads kills over that duration from the start of the import, with a second kill during recovery. The time only aims a
kill; the store says where it landed. One run had kills at 0, 4,075, 8,151, 12,227, 16,303 and 20,000 applied messages.

The replacement had dropped three checks, which the [independent review](independent-review.md) restored: a count of applied
events that the device reported survives the kill, no event is missing after the first kill, and a state counts as
intermediate only with pending work.

## Making a relay test able to fail

With three copies and devices that upload again, almost any fault heals by another route than the one under test. So a
fourth member is off during the load, the senders are killed at the end, and the relays that should not be needed are
wiped. Only then does that member start, and it must get every message. For "saved", the third relay is down during the
send, so that only the two which signed receipts have the event.

## Failures that were the tests' fault

| Symptom | Cause |
|---|---|
| A relay could not bind its port, once in 6 runs | Probably the probe for a free port: it listened, and a child that another test thread was spawning shared the socket until `exec`. The probe now only binds, and one process takes consecutive ports below the ephemeral range. No failure in the next 10 runs. |
| A device showed the second message without the first, twice in 6 runs | Live messages go ahead of the backlog by design; the kept store had both. The test now waits for both before it compares. |
| Arrival orders seemed to give different groups | The comparison included the unread count, which belongs to the device. It now compares members and messages. |
