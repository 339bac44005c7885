# `is_caught_up` and `unsaved_imports` are wrong

Row N80, rank 2. Status: fixed.

**Found by** an independent tester (a model) of synchronization.

**How it showed.** A device was caught up during a download, a former courier never was, and `unsaved_imports` stayed
set after the upload.

**Cause.** The round of an incomplete holder could end while that of another still downloaded. An import [discarded the
outcomes of rounds](imports-discard-rounds.md).

**Fix.** `is_caught_up` also needs an empty backlog, and an import keeps the outcomes.

**Cost.** None measured.

**Tests.** `tests/reproductions/sync/caught_up_is_reported_during_a_download`, `sync/former_courier_is_never_caught_up` and
`device/unsaved_imports_stays_set_after_upload`.
