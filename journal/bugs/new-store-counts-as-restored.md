# A new store counted as restored

Rank 2. Status: fixed.

An independent tester (a model) of `b7a932e` found it. After the database was deleted, `init --recover` in the same directory gave a store that refused a reset.

That commit had added a marker file that reveals a rollback, and the deleted store's marker was ahead of the new store. Its name now has the device's ID.
A first attempt ignored the marker for a store with a count of 0 and an empty feed; the script still failed, for a reason that was not traced.

Cost: the deleted store's empty marker stays. Test: `operator/new_store_beside_an_old_marker_refuses_a_reset`.
