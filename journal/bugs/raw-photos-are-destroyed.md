# Raw photos arrive undecodable

Row N83, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API. NEF and CR2 files were `saved`, and LibRaw
could not open them.

**Cause.** They have the TIFF signature, so the stripper erased the make and the maker note that their decoders need.

**Fix.** Without `DNGVersion`, a TIFF file is refused if it has sensor data, a nonstandard compression or a maker note.
The last covers formats that keep the raw image inside the note.

**Rejected and left.** A list of vendors' signatures fails for each vendor that it lacks. No real raw file was at hand
for the fix.

**Cost.** A camera's ordinary TIFF file with a maker note needs `--keep-metadata`.

**Tests.** `photos::raw_photo_with_the_tiff_signature_is_refused_unless_it_is_dng`;
`tests/reproductions/clients/nef_and_cr2_photos_are_destroyed`.
