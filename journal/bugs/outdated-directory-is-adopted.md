# Relays adopted a directory from an outdated copy of the operator's files

Row N6 and K56, rank 1. Status: fixed.

N6 was found by an independent tester (a model) of the operator's tools; K56 was in journal/operator-files.md. Two revocations from a backup
outran the relays' version, restored a retention of 30 days, and 820 messages were deleted. By any route but `publish`, even revocations could be undone.

## Cause

Versions count changes, and say nothing about which. Only `publish` compared anything else, and only the revocations.

## Fix

Format 2 signs a history: a 32-bit hash and the last version of each earlier pair of relays and retention period. `Directory::descends_from` requires the own history as a prefix, the own
settings next, and all revocations. `Topology::try_update` is the only way in, so the rule covers `publish`, files, peers and devices. At a start, the saved directory wins unless the configured one descends from it.

The first idea, "my settings occur anywhere in its history", fails the very script: unlimited, 30 days and unlimited again has the first pair twice. A parent hash would strand relays that missed a version.

A directory without a history is still written as format 1, so stores and files change only with the first change of relays or retention. Devices store the network in postcard, which has no optional fields, so `SignedDirectory` has its own serde implementation.

## Cost

Some 7 bytes per change. A relay that has missed changes made with an earlier release cannot check them, and adopts by version and revocations. A relay that was down can adopt a branch that descends from what it had; it then
refuses the main line, visibly, and the runbook has the remedy.

Tests: `directory_from_an_outdated_copy_is_not_adopted_from_the_operator_or_a_relay`, and the unit tests of `hoska-wire/src/directory.rs`.
