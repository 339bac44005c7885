# `unsaved_imports` stays set beside full stand-ins

A new find, rank 3. Status: open.

Found by an independent tester (a model) of the operator's tools. With three full homes and two full stand-ins, a courier's import was stored and delivered, and its `unsaved_imports` never became 0.

**Cause.** By reading, an import ends only when comparisons on two paths find nothing missing. The holders that the device compares with are the full ones.

**Not fixed.** Ending an import by receipts needs a record for each imported event, also for those that a full holder already has. None was built. The count errs towards keeping the file.

**Test.** `operator/full_stand_ins_keep_imports_unsaved` is an expected failure.
