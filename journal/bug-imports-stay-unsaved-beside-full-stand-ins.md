# `unsaved_imports` stays set beside full stand-ins

A new find, rank 3. Status: fixed.

Found by an independent tester (a model) of the operator's tools. With three full homes and two full stand-ins, a courier's import was stored and delivered, and its `unsaved_imports` never became 0.

**Cause.** By reading, an import ends only when comparisons on two paths find nothing missing. The holders that the device compares with are the full ones.

**Fix.** While a topic has imports, the device remembers which uploads have got two receipts, and a holder that lacks only those counts as complete. The others are on both compared holders,
so they need no record. It costs up to 65,536 IDs in memory per topic. Beyond that, or after a restart until they are uploaded again, the count errs towards keeping the file.

**Test.** `operator/full_stand_ins_keep_imports_unsaved`.
