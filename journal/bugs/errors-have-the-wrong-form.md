# Errors have the wrong form or type

Row N103, rank 3. Status: fixed.

Found by an independent tester (a model) of the command line and the API. `--json` printed argument errors as text, and
the bindings called a wrong path and an occupied port `Internal`. A later tester saw `send Water -hurry` print the help
and exit with 0.

**Cause.** clap exited before the output existed, and read `-hurry` as `-h`. Only the HTTP layer classified I/O errors.

**Fix.** The parser prints its errors in the requested form, and refuses such a text. The bindings classify I/O errors
by their kind. `send` also fails if its idempotency key belongs to a failed send.

**Failed attempt.** The first fix added the conversion for an occupied port, with a unit test, but the constructor did
not use it. The script showed that.

**Tests.** The bindings' `test_bad_input_raises_a_typed_error`,
`typed_input::text_may_start_with_a_hyphen_and_a_mistyped_option_is_not_sent`,
`wrong_path_and_occupied_port_are_not_internal`; `tests/reproductions/clients/json_option_*` and `bindings_report_*`.
