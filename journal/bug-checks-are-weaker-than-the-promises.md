# Checkers and tests are weaker than the promises

Rows K52, K82, K83, K84, K85, K86, K87, K88, K89 and K90, ranks 1 and 2. Status: partly fixed.

**Found by** reviewers (models) of [the deadline checkers](deadline-review.md) and of [changed
tests](test-change-review.md).

**Fixed.** CI ran nothing on `open-violations`, and no deadline on `known-failures` (K52). Each scenario now names its
violation, must show it with one of its seeds, and may show no other. The test of a removed admin's grant also runs
without the wait that it had gained (K84). That it passes does not fix K11: the remover only decides before the grant
arrives.

**Not reached.** The exemptions of the simulator (K82), the benchmark (K83) and the black-box check (K85); the loosened
failover bound (K86) and workloads (K87); scenarios that pass or fail with any change of timing (K88); the weak
replacement scenario (K89); and the faults that the simulator lacks (K90). The 661 deliveries that a fleet run of 0.1.0
missed cannot be attributed afterwards.

**A mistake of ours.** An automatic lint fix turned a list of 2,500 requests into a generator of which one was taken, so
the script of N79 failed in its set-up. Only a run of every script showed that.
