# Evaluating membership over a DAG

## Problem

An event is valid or not in its own causal past, so a device needs the membership at any point of the control DAG, not only
at the newest. A joiner replays 10,000 rotations and 1,000 membership changes at 250 members, and a device repeats that
replay whenever it loads a group. The removal rule is recursive: whether a removal ends a concurrent grant depends on
whether the remover is live in their two pasts combined.

## Options

Only the last was built and timed. The sizes of the others are arithmetic.

| Option | Why not |
|---|---|
| A stored view per event | A view of 690 devices is about 145 KB, so 1,000 changes take 145 MB. |
| Merging the parents' views | Voiding is not local: one late removal changes grants far down an authority chain. |
| A bit set of ancestors per event | Quadratic: 9 MB for 12,000 events, and 625 MB for 100,000. |
| **Ancestors as index ranges, and lazy evaluation** | Chosen. |

Events get indices in the order of application. A past is then nearly a prefix, and takes one range plus one per unmerged
branch. A second, smaller index numbers only the *changes* (membership events, and keys that carry logs). Rotations share
their set of changes, and that set is the key of a four-entry view cache.

Validation builds no view. It asks about the author and the targets, and walks their authority chains.

The recursion is removed by deciding each concurrent pair of a removal and a grant once, when the second of them is
applied. Every pair inside their pasts has been decided by then.

## Results

`cargo bench -p hoska-group -- history`: 12,004 control events (5.3 MiB without wraps), ending with 250 users and 690
devices. One core of a shared 32-core AMD EPYC virtual machine, median and range of five runs; other runs on that machine
drifted by up to 50%.

| Operation | Cost |
|---|---|
| Restore everything, with decryption | 71 ms (64–79) |
| Validate and apply everything | 873 ms (854–917), with about 14,000 single signature checks |
| Evaluate a view that is not cached | 354 µs (341–358) |
| Author a rotation | 39 ms (39–40), mostly 690 wraps |
| Resident memory of the restored group | 4.0 MiB |

Authoring copies the group and applies its own events to the copy. That costs a few milliseconds at this size, and leaves
one implementation of every permission rule.

A `hoska device` process also joined such a group through three relays on loopback: 250 members with one device each, 10,000
rotations, 1,000 membership changes and 9,000 old messages. It received 4.5 MB of the 97.5 MB stored, no old message among
them, and showed its first message after 2.3 s. That was one run of a development build on a busy machine.

## Evidence

`tests/reference.rs` states the rules as their recursive definitions over explicit sets. `tests/convergence.rs` generates
histories in which devices also author from old copies of their stores, and compares every key's roster with the reference
and across shuffled arrival orders. 10,000 seeds of 60 steps passed; the ordinary tests run 100.
