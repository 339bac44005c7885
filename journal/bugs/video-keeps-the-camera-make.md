# A video keeps the camera's make

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model): a marker in a track's `handler_name` was in the sent file.

**Cause.** The stripper kept `hdlr` and `stsd` whole. Cameras write names such as "GoPro AVC" into both.

**Fix.** The handler's manufacturer and name, and the compressor's name, are zeroed. FFmpeg decodes the five stripped fixtures to the frames of their originals.

**Test.** `video_loses_the_names_of_its_handler_and_compressor`.
