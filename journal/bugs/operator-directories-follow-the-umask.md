# Other users could replace the operator's keys under a permissive umask

New in this round, rank 3. Status: fixed.

Found through reading by an independent tester (a model) of the access guards.

The directories of the operator and the relays took their mode from the umask alone. New ones have at most 0755. Existing ones are unchanged.

Test: `only_the_owner_can_write_the_operators_directories_whatever_the_umask`.
