# The example bot drops an answer that a restore has failed

No row, rank 2. Status: fixed. An independent tester (a model) of the clients found it by reading.

A restored or copied store fails its queued sends. The bot had advanced its position, and a repeated key only returned the failed operation.
It now keeps an entry until its answer is sealed, and discards and repeats one that a restore has failed.

Cost: it polls each queued answer once per second. Test: `tests/reproductions/clients/bot_drops_an_answer_that_a_restore_failed`.
