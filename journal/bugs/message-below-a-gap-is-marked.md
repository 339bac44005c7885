# A saved message is marked while a later one is in transit

Rank 2. Status: fixed.

**Found by** the simulator, seed 43000020, after an unrelated change of timing.

**How it showed.** A remover had messages 1 to 5 and 10, so its cutoff listed 10, the gap 9, and 5. A reader had 6 to 10, and got 2 before 5. It marked 2 until 5 arrived.

**Cause.** An entry that a covered message links to was taken for a gap of the remover, below which nothing waits. The reader's message 6 links to 5, but the remover never had 6.

**Fix.** Only a link from a message that the remover had makes an entry a gap. Below a gap, the next entry is the end of an earlier fragment.

**Test.** `history_is_not_marked_while_the_last_message_below_a_gap_of_the_remover_is_in_transit`.
