# An exhaustive model of the quorum protocol

**Problem.** Two reviews of the design of replica sets each found a fault in the version before it. The faults were interleavings: a restart during a
directory change, or a wipe between two receipts. Reading does not find the last of those, and the simulator samples too few.

**Decision.** `crates/hoska-wire/tests/quorums` models one partition and one removal with stateright, before any of it was built. It takes the quorum sizes
from the product (`Quorums::for_set_size`). The counting rules are a second implementation, so it checks the design and not the relay's code.

## What made it small enough

| Choice | Why |
|---|---|
| No messages and no links. Any relay may sign, adopt or finish a copy at any step. | That covers every partition and crash, for safety. |
| A copy and a read are not atomic. Each keeps the set of relays that it *could* have seen without the removal. | An atomic copy hides a source that is read before it gets the removal. The set grows deterministically, so it adds no branching. |
| Relays of one role are sorted. | A set of six with a dishonest relay and three restarts has 674 states. |
| Recovery is an `always` property: from every state, a run without further faults ends with every replica counting. | stateright's `eventually` is unreliable on graphs with cycles. |

The eleven tests take 3 s in a release build and 5 s in a dev build. A change of a set of six with a restart, or with a disk lost during the write, exceeded two
million steps, and was cut off without a violation. The tests have those two faults only for smaller sets.

## Results

| Faults | 1 | 2, 3 | 4 to 6 | Directory change |
|---|---|---|---|---|
| Restarts of all relays | Safe | Safe | Safe | Safe with one restart |
| A dishonest relay, in or outside the set | Unsafe | Safe | Safe | Safe in each role |
| A lost disk, at any time | Unsafe | Safe | Safe | Safe |
| Both, or two disks, after the removal is binding | | Unsafe | Safe, unless a copy has timed out | Unsafe, except from a set of five |
| A dishonest relay, and a disk lost during the write | | Unsafe | Unsafe | |
| Three disks | | Unsafe | Unsafe | |

A set of three or fewer may transfer with one source fewer, or a dead relay could never be replaced. That transfer tolerates neither fault.

## Rules that the model rejects

| Simpler rule | Counterexample |
|---|---|
| Majorities | With 3 or 5 replicas, the two quorums share only the dishonest relay. |
| One path with a quorum | Watermarks are not signed, so the edge forges it. |
| No copy after a start | A rolled-back signer, the dishonest one and the two non-signers form a read quorum. |
| Sources must count themselves | Three overlapping restarts disable a set of six for good. |
| Receipts of two versions add up | Unsafe without any fault, when a set grows from three to six. |
| Sources need not have adopted the new directory | The same: the old set signs after it was copied. |
| A relay that starts with the new directory needs no transfer | New members copy from each other and count, all empty. This was missing from the design, and was found by hand while writing the model. |
| The transfer replaces the copy after a start | A wiped member gets only what the old set had. |
| All listed relays but one complete a transfer | If a set of four or five loses a member from the directory, that is one old source too few. The relay's first specification had this rule; the scan with one source fewer showed it, and it now excludes those sizes. |

The first version of the model had the device collect the read quorum itself; see [quorums-on-devices.md](quorums-on-devices.md). Its results for a fixed directory were the same.
