# A cutoff marks saved messages that its author could not list

Rows N54, K23, K24 and K53, rank 1. Status: fixed.

**Found by** an independent tester (a model) of membership, one of the libraries, and the simulator. One gap, 16 overtaking urgent messages, a restored backup, 256 concurrent keys or 400 forged ones made a removal mark up to the whole history.

**Cause.** A cutoff covers what it lists, and three omissions were silent: epochs before the decider joined (if it listed anything for the device), links beyond 32, and unread keys beyond 256.

**Fix.** Each omission gets a bound: an entry that names a key and a sequence, which released devices already understand (`group/unread.rs`). Applied keys are listed before unopened ones, so forgeries displace none.
A reader now keeps walking below a message that a bound covers. That changes marks only for a forged chain whose epoch decreases, which could otherwise hide a late message. The simulator's model evaluates bounds too; it used to skip such cutoffs.

**Other options and wrong guesses.** Exempting earlier epochs in the reader would have changed stored marks. A bound that names an unopened key covers everything at readers that lack the key, so it names the applied key of the nearest lower epoch.

**Cost.** About 75 bytes per bound. A removed member can backdate unmarked messages under any key up to the bound, such as those before the decider joined. They sort by that epoch.

**Tests.** `mishaps/incomplete_cutoffs.rs`; the regressions `cutoff-omits-a-fork-…` and `message-of-a-rolled-back-device-…`; the scripts `membership/cutoff_*` and `libraries/forged_keys_make_…`.
