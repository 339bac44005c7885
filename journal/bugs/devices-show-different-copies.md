# Devices showed different copies of a draft whose author had been removed

A regression of 4025a10, rank 2. Status: fixed.

Found by the simulator: seeds 25000426 and 2025000017 failed `Convergence` at c3e835b.

The shown copy is an unmarked one if there is any. A copy's mark was recorded when the second copy was applied, which precedes the computation of that copy's mark.
If both were marked, each device therefore showed the one that it had applied last. Since 7f14cf2, every change of a mark selects the shown copy again.

Tests: the shrunk scenarios `regressions/both-copies-are-marked-*.jsonl`. Without `update_marked_copy` they fail as they did at c3e835b.
