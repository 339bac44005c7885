# A fragmented Motion JPEG video keeps its position

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The recipient of a fragmented MP4 or QuickTime file found the GPS directory in its frames.

**Cause.** `strip_video` returned for a fragmented file before it looked for Exif data in the samples.

**Fix.** One function checks the samples of both layouts, and finds a frame at any offset. Such a file is refused with the advice to keep its metadata.

**Cost.** One more pass over the samples.

**Tests.** `fragmented_motion_jpeg_with_exif_data_is_refused`, and `tests/reproductions/clients/fragmented_motion_jpeg_keeps_its_position`.
