# A stalled upload or a QR image blocks other requests

Row N100, rank 2. Status: fixed.

Found by an independent tester (a model) of the command line and the API. A chunked message of 36 bytes waited 30 s for
a stalled upload, and a contact 14 s for one image.

**Cause.** A body without a length reserved the whole memory budget, and all parsers shared one permit.

**Fix.** The first 256 KiB of such a body are read before anything is reserved. The QR decoder has its own permit.

**Rejected and left.** Reserving inside the body's stream would count the wait as a stall. A distorted image still
delays other images; the search is inside quircs.

**Tests.** `request_limits::large_body_waits_for_memory_and_a_message_does_not`,
`qr_codes::decoding_does_not_wait_for_the_permit_of_the_other_parsers`; `tests/reproductions/clients/small_chunked_*`,
`tests/reproductions/libraries/qr_image_*`.
