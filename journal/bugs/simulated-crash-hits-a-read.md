# A simulated crash during the observer's read counted as a violation

A bug of the simulator. Status: fixed.

Seed 63001364 reported a failed fsync as an unexpected error. A read commits due upkeep, so the injected kill can halt the disk during the observer's `get_status`.
The device stopped, as it must, but the simulator looked for a halted disk only before that read.

While a crash is pending, it now reads the status first, and then checks the recovery as after any other kill. No check has changed. That seed is the test.
