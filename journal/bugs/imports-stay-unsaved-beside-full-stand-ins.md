# `unsaved_imports` stays set beside full stand-ins

A new find, rank 3. Status: fixed.

Found by an independent tester (a model) of the operator's tools. With three full homes and two full stand-ins, a courier's import was stored and delivered, and its `unsaved_imports` never became 0.

**Cause.** By reading, an import ends only when comparisons on two paths find nothing missing. The holders that the device compares with are the full ones.

**Fix.** While a topic has imports, the device remembers which uploads have got two receipts, and a holder that lacks only those counts as complete. The others are on both compared holders,
so they need no record. After a restart, the count errs towards keeping the file until they are uploaded again.

A limit of 65,536 IDs left longer imports unsaved and uploading for good. The set now has short IDs and is bounded by the store, at about 20 bytes of memory per uploaded event until the import ends.

**Tests.** `operator/full_stand_ins_keep_imports_unsaved` and `long_import_ends_while_the_homes_and_two_stand_ins_are_full`.
