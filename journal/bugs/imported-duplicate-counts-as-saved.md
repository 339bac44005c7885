# `unsaved_imports` was 0 although an event of the file was on no relay

Row N31, rank 1. Status: fixed.

Found by an independent tester (a model) of the device. An import counted and uploaded only new events. A duplicate that was held
from a relay stayed unpinned and was never uploaded, and one that the user had deleted had no content. The status said that the file
could go.

Every event of a file now counts, and its topic is compared with two relays. A held or opaque duplicate is pinned. The content of a
deleted one goes into `carried_payloads`, which only the uploader reads, until relays have it. Restoring it in place was the first
idea, but a deleted message would then return after a readmission. The count is capped at the topic's events, so a second import
does not double it. A round that a history request limits to recent epochs no longer counts as proof that a holder has the imports.

A settled duplicate does not lower the epoch from which expired messages are uploaded, or each import of a full export would upload
the history that retention has deleted.

Cost: importing a file that the device already has now needs one comparison per topic, and refuses unforced deletions until then.

Tests: `imports::*` in the engine tests. `deletion::only_copy_of_a_file_…` expected 65 unsaved imports and now expects all 67.
