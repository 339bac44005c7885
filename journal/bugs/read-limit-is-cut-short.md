# `read --limit` is cut short silently

Row N99, rank 2. Status: fixed.

Found by an independent tester (a model) of the command line and the API. `--limit 3000` printed 2,042 long messages.

**Cause.** The command read one page, which ends at 16 MiB.

**Fix.** It follows `next_cursor`. `dismiss` no longer concludes from a cut list that a message has no mark.

**Tests.** `typed_input::read_prints_its_limit_of_long_messages`; `tests/reproductions/clients/read_limit_is_cut_short_silently`.
