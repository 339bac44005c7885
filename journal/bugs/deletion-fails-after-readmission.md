# A conversation could not be deleted after a readmission

Row N42, rank 2. Status: fixed.

Found by an independent tester (a model) of the device: status 500, `UNIQUE constraint failed: gate_log.id`.

A withdrawn outcome is stored as `change + 4`, and is read back as the plain change. Pruning deletes and inserts each entry, so it
restored the withdrawn `opaque` beside the `applied`. `shrink_entries` now inserts the stored value.

Test: `deletion::conversation_is_deleted_after_a_readmission_has_restored_a_message`.
