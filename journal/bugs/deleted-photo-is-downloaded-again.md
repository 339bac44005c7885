# An own photo is downloaded again after "Delete files"

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the web client. Opening the conversation took back the 5 MB that had been freed.

**Cause.** The page presumed that the device has every photo that it has sent, and each read of a file starts a durable download.

**Fix.** `only_stored=true` reads a file without requesting chunks. The page uses it for every read that the user has not asked for.

**Tests.** "an own photo that was deleted is not downloaded unasked"; `tests/reproductions/web/deleted_photo_*`.
