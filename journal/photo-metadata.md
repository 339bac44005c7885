# Photo metadata

At `9a82dee`, `send --file` sent a photo's GPS position, and so did the web client whenever its re-encoded copy was not
smaller. `Engine::send_file` now strips it, so a new interface is safe by default.

| Option | Result |
|---|---|
| Decode and encode again | Loses quality, needs an HEVC codec for iPhone photos, and runs decoders on the device's writer thread |
| The `img-parts` or `little_exif` crate | Not built. The first covers no HEIF, and editing known tags would leave a motion photo's video, with its own position. |
| Walk each container and keep a list of needed parts | Chosen. Unknown vendor blocks and appended data go too. TIFF and the inside of an MP4 movie box list what to remove instead. |

HEIF, MP4 and TIFF address their data by offsets, so their metadata is overwritten in place and the size stays.

The first TIFF version zeroed the values and kept their entries. The unit test passed, but libtiff reported errors for
the empty Exif directory. Entries are now removed, and `fixtures/check` compares the stripped files' pixels with
independent decoders.

Then 69 sample files of the goexif and kamadak-exif projects went through `send` and `download`. The 20 that were sent
had the same pixels afterwards, and none of the 5 positions remained. Two TIFF files kept an owner and a serial number in
the image's own directory, which is fixed. The other 49 were refused as damaged, and ImageMagick cannot decode them
either. No HEIC or DNG file from a real phone was available.
