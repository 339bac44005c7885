# A device that learned of retention after its first comparison reported no missed messages

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. The device's removal then marked a saved message.

A long directory travels in pages beside the comparisons. Until it had arrived, the device discarded the relays' counts as forged, and still took their
epochs for listed and its history for confirmed.

An answer with a horizon now counts as incomplete for messages while the device's directory has no retention period. The directory that brings one
repeats those rounds. Repeating them alone would have left the race for a cutoff at the first catch-up.

Cost: if an earlier release changed a period to `--unlimited`, the groups with expired messages get no final cutoff until the operator has followed the changelog.

Test: tests/reproductions/operator/late_directory_hides_the_missed_count.py, which CI runs.
