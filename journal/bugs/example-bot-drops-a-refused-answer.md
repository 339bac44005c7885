# The example bot drops an answer that was refused for now

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model), by reading. A full disk ended the bot, and it never answered a command that arrived while it was `device_pending`.

**Cause.** It took every `NotPermitted` as final, and caught nothing else.

**Fix.** It keeps such entries, repeats them every second beside new ones, and stores the position before the first. docs/embedding.md has the step.

**Test.** `test_bot_repeats_an_answer_that_was_refused_for_now`, with a mock of the device.
