# Checkers and tests are weaker than the promises

Rows K52, K82, K83, K84, K85, K86, K87, K88, K89 and K90, ranks 1 and 2. Status: partly fixed.

**Found by** reviewers (models) of [the deadline checkers](../deadline-review.md) and of [changed
tests](../test-change-review.md).

**Fixed.** CI ran nothing on `open-violations`, and no deadline on `known-failures` (K52). Each scenario now names its
violation, must show it with one of its seeds, and may show no other. The test of a removed admin's grant also runs
without the wait that it had gained (K84). That it passes does not fix K11: the remover only decides before the grant
arrives.

The simulator's deadlines (K82) now run through relays with slow commits. A refusal exempts only the refused device, a
disk limit only a device whose write has failed, and an expiry only an orphan that has reached its lifetime. We expected
to need an allowance per commit, but every stored scenario passed without one. Tests of the first three failed on the
old checker.

Two workloads of K87 are back beside the changed ones. With three relays, a request for a control event adds no query to
those of the rounds. With all relays slow, a flood delays a quiet group by less than 2 s. The third workload needs a
message that keeps a single copy for 60 s, which the product no longer allows. The bounds of 160 and 3,500 ms for 100
quiet topics belong to no promise, and sealing on two paths cannot meet them; that is a recorded cost of promise 5.

The benchmark's checker (K83) no longer multiplies link time by 1.25 in a deadline, and `t4-reconnect` was clean without it in one run. Grants and removals have deadlines,
and only a change's own error excuses its missing event. A full link and a partition still extend deadlines, which follows from "backlog" and "reachable".

`relay-replacement` passes without pulls between relays (K89), because connected members upload what a relay lacks. `relay-handover` does the same to the relays while no member is connected. With the pulls of offers disabled, it had 4,204 late deliveries.

A later reviewer (a model) found four checks of membership too weak. Each queued grant, promotion and readmission must now take effect or show an error, without a device whose revocation was reachable.
`dropped` needs a notice or true report from a member's device that is not withdrawn. `removed` needs one from a user who outranks the target. In the goals test, the coalition authors `CutoffTime`, and no time may cover a
late message. The first three showed nothing new; the goals test found [a bug](void-ratification-unmarks-an-accomplice.md).

Seed 2052000542 reported a lost feed entry whose `is_duplicate` had changed with a mark, as the API documents. It was [a bug, now fixed](mark-rewrites-a-feed-entry.md).

Four later exemptions were [judged against the promises](../simulator-exemptions.md), and three of them deleted.

**Not reached.** The exemptions of the black-box check (K85); the loosened
failover bound (K86); scenarios that pass or fail with any change of timing (K88); 
and the faults that the simulator lacks (K90). The 661 deliveries that a fleet run of 0.1.0
missed cannot be attributed afterwards.

Of K90, a test now runs 40 random seeds in which a transaction releases one event. No planted defect has been tried against it.
A second model has read the wait in `devices_upload_again_what_all_relays_lost`. It is stricter: every relay must store every message before the unchanged check.

K88 showed again when new frames between relays shifted `stalled-catch-up-of-a-sender-1153116`. The late seed had [a real cause](copies-block-slow-relay-links.md), so the product changed and the scenario did not.

**A mistake of ours.** An automatic lint fix turned a list of 2,500 requests into a generator of which one was taken, so
the script of N79 failed in its set-up. Only a run of every script showed that.
