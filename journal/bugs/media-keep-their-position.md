# Photos and videos keep their position

Rows N84 and K18, rank 1. Status: fixed for the containers, and for documents and video streams whose metadata has a signature.

Found by an independent tester (a model) of the command line and the API, and the record of known limits. A TIFF file
that `tiffset` had edited, a QuickTime file that starts with `free`, GPS records after PCM sound, and every MPEG
transport stream arrived with the position.

**Cause.** The strippers kept what they did not understand: unreferenced TIFF data, an unknown first box, and everything
from a sound chunk of nominal size to the next chunk. Unknown formats passed as documents.

**Fix.** A TIFF file with nonzero bytes that no directory references is refused. Fifteen boxes can start a movie. The
length of uncompressed sound comes from its sample description, or the file is refused. Transport streams are recognized
by their sync bytes at any offset, and are refused, like program streams, ASF, FLV, MXF, Ogg video, Photoshop, OpenEXR,
JPEG XR, more raw formats, Motion JPEG with Exif data and HEIF with JPEG items. `udta`, `meta` and `uuid` are also
erased inside `minf`, `stbl` and fragments.

**Rejected and left.** Erasing unreferenced TIFF data would destroy formats that keep pixels there, such as microscope
stacks. Data between the samples of a fragmented MP4 is not examined.

**Cost.** More files need `--keep-metadata`, among them TIFF files with a tool's private data.

**Tests.** Seven tests in `tests/photos/main.rs`; `tests/reproductions/clients/edited_tiff_*`, `quicktime_video_*` and
`dashcam_position_*`.

**Documents.** Any other file is searched for the signatures of embedded metadata. A ZIP file compresses its entries but not their names, so it passes only if each name is
of a kind without media. Other compressed archives are refused, and so is H.264 with MDPM records. So a DOCX with a logo needs `--keep-metadata` too. Refusing every PDF would cover
its encrypted streams, and was rejected because users would then pass that option by habit. Tests: `document_or_archive_that_may_have_a_photo_is_refused`,
`video_with_camcorder_data_in_its_stream_is_refused` and `tests/reproductions/clients/document_keeps_its_position`.
