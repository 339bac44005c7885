# Commands panic on a path that is not UTF-8

Row N101, rank 2. Status: fixed.

Found by an independent tester (a model) of field use. `restore` and `network create` did their work and exited with
101.

**Cause.** `json!` unwraps the serialization of a path.

**Fix.** The five paths in JSON output are converted lossily.

**Rejected and left.** `backup` into such a directory is still an error, because the path travels as JSON.

**Tests.** `typed_input::path_that_is_not_utf8_causes_no_panic`; `tests/reproductions/field/restore_panics_on_a_latin1_path`.
