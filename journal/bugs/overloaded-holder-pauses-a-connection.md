# One home's refusal pauses a device's whole connection

Row N107, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the limits and guards.

**How it showed.** A home that answered `Overloaded` hid a saved removal, let a grant admit a revoked device, and stalled catch-up.

**Cause.** The refusal paused all queries on the connection that had forwarded it. Timeouts then stood in for the other homes' answers.

**Fix.** A refusal pauses its path. The connection pauses only if its own relay was asked or, in a lookup, a second holder refuses too.

**Cost.** An overloaded edge gets one query per path before the device pauses.

**Tests.** `overloaded_holder_pauses_no_other_path`, and the three scripts `guards/overload_refusal*`.
