# The trace log has the token and plaintext

Row N123, rank 1. Status: fixed.

Found by an independent tester (a model) of the guards. `hoska read --log-level trace` printed hex dumps of the bearer
token, messages and files.

**Cause.** The level applied to all libraries, and `ureq_proto` dumps the wire at `trace`.

**Fix.** Libraries log only warnings and errors at every level.

**Rejected and left.** Excluding one library would leave the promise to each future version of every other.

**Cost.** The debug records of libraries are not available.

**Tests.** `typed_input::trace_log_has_no_token_and_no_plaintext`; `tests/reproductions/guards/trace_log_has_token_and_plaintext`.
