# The example bot misses a command, or crashes at every start

Row N98, rank 2. Status: fixed.

Found by an independent tester (a model) of the command line and the API. A command that was marked `after_removal` for
a while got no answer, and a deleted conversation crashed the bot.

**Cause.** The documented steps ignored `flagged` entries, and entries whose message is deleted.

**Fix.** The bot and the steps handle both. A `flagged` entry of a duplicate copy now has `is_duplicate`, or the bot
would answer each copy.

**Rejected and left.** `hoska follow` prints no correction when a mark changes.

**Tests.** Two tests in `test_examples.py`; `tests/reproductions/clients/bot_*`.
