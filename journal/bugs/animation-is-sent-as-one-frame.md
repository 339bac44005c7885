# An animation is sent as its first frame

Row: new, rank 3. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. A radar loop arrived as `radar.jpg`.

**Cause.** The page reduced every raster image to a JPEG.

**Fix.** GIF files and animated PNG and WebP files are not reduced.

**Rejected and left.** A reduced still image has white in place of transparency.

**Tests.** "an animation is not reduced to its first frame"; `tests/reproductions/web/animation_is_sent_as_its_first_frame`.
