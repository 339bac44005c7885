# An offline device stops responding for good

Row N67, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the web client.

**How it showed.** `hoska device --offline` stopped answering after 3,000 to 1,000,000 requests on a loaded host, and ignored
SIGTERM. Both threads were idle in `epoll_wait`.

**Cause.** The writer registered its waker with the command queue at the start of an iteration, yielded in the middle, and
then slept if `is_empty()` said so. A sender that was preempted between its push and its wake took the waker after its command
had been served. The yield absorbed that wake-up, so the writer slept with no waker in the queue. A connected device is woken by
its next heartbeat; an offline one has no timer.

**Fix.** `wait_for_wake_up` polls the queue itself, so the registration and the sleep are one step. A command that this poll
returns is carried into the next iteration. Looking at `is_empty()` once more would only have moved the window.

**The same mistake elsewhere.** Sockets, the listener, the discovery channel and the timer are all polled in `step_network`,
after the iteration's only yield. The relay's loops use `mio`, whose waker stays registered.

**Cost.** One more poll of an empty queue per sleep.

**Tests.** `command_wakes_a_writer_whose_earlier_registration_was_consumed` (`runtime/writer.rs`) builds the state that the
preempted sender leaves. No test can stop a sender inside tokio's `send`, so the race itself is left to
`tests/reproductions/web/offline_device_stops_responding`.
