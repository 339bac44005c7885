# A file was invalid for good if its chunks were deleted while they were opaque

Lead 7 of `tests/reproductions/device/LEADS.md`, rank 2. Status: fixed.

Found by an independent tester (a model) of the device, by reading. A readmission evaluates the opaque events of its keys again, but skipped the deleted ones. Such chunks
stayed opaque, and opening the file failed. They now become expired, and are fetched again.

Cost: they are downloaded without the user asking for the file.

Test: `deletion::file_whose_opaque_chunks_were_deleted_is_downloaded_after_a_readmission`.
