# An encoded photo keeps its position

Row K18, rank 1. Status: fixed for the eight files.

An independent tester (a model) of the clients sent photos and a video in emails, JSON, a vCard, flat ODT, RTF, TAR and KMZ. All arrived with their position.

**Cause.** Only a JPEG in Base64 had a signature, and only after three prefixes. TIFF had none.

**Fix.** The Base64 digits of a whole file are decoded at each alignment, and so are its hexadecimal digits. The results are searched like the file itself, so no container
is parsed. The GPS directory entry is a signature, and each entry of a TAR file is tested like a whole file.

**A data URL in a compressed KML entry** was still sent, and refusing every KMZ file would refuse ordinary maps. Each ZIP entry is now decompressed and searched in windows of 1 MiB, also inside an
email or a TAR file. Entries are found by their local headers, so a ZIP file needs no known start. An entry that is encrypted, damaged or not Deflate is refused, and so are over 256 MiB in total.

**Left.** Compressed or encrypted streams of a PDF, and a ZIP file that is encoded in an entry of another, which is judged by its names. A scan's streams can exceed that limit, so the same rule would refuse ordinary PDF files; that was not tried.
The expected failure is `photo_in_a_compressed_stream_of_a_pdf_is_refused`.

**Cost.** Six decoding passes over each attachment that is no photo or video, and over its decompressed entries, on the device's writer thread. The dependency `flate2`.

**Tests.** `encoded_or_archived_media_is_refused`, `media_in_a_compressed_text_entry_is_refused`; `tests/reproductions/clients/encoded_photo_keeps_its_position`.

**Regression.** An independent tester (a model) found that a CSV file with the row `25880,4000,1000000` was refused: in hexadecimal, the GPS directory entry has only decimal digits.
There it now counts only if the digits also have a TIFF header. Ending the digits at each separator was rejected, since it would miss a photo with separated bytes.
Test: `tests/reproductions/clients/table_of_numbers_is_refused_as_a_photo`.

**PDF streams, later.** Streams with `FlateDecode` or `ASCII85Decode` are now decoded and searched, also in an email. Only the first 256 KiB of an image count, because an encoded one has its metadata there, so a scan
stays below the limit. Only signatures count, since pixels can start like any format. An unreadable stream is not refused: many ordinary forms are encrypted with an empty password. Those, the other filters,
and a compressed PDF that is attached to a PDF are left. The test above passes, and the expected failure is `photo_in_an_encrypted_pdf_is_refused`.

**Regressions of that search.** [A review](../review-of-returning-relays-and-the-write-path.md) found that empty Deflate blocks cost time but no budget, and that a scan did not stay below the limit: 1,100 pages had 256 KiB each.

- All streams and entries of a file now share a limit of 500,000 blocks. `flate2` does not report blocks, so the crate calls its backend `miniz_oxide`. Another backend would still build tables for each block with dynamic codes; none was measured.
- An image is read for 4 KiB, and for 256 KiB only if it starts as an encoded file. A larger budget would only have moved the page limit, which is now about 65,000.
- The search resumes at the start of an inflated stream, since a truncated one consumed the next object. `stream` counts only after a delimiter. Objects are still not parsed, so other crafted files can hide a photo.

`strip_metadata` alone, three runs of the test profile at a load average of about 130: 16 MB of empty blocks are refused in 1.6 s, and 1,100 blank pages accepted in 0.03 s.
A million overlapping stored streams, which were accepted in 0.2 s, are refused in up to 0.6 s. Tests: `crates/hoska-input/tests/compressed_files.rs`.
