"""A27: a TIFF file must lose its position, also after libtiff has rewritten its directory.

`TIFFRewriteDirectory`, as in `tiffset -s 270 TEXT FILE`, appends a new directory with copies of the
values, and leaves the old ones in the file. `--control` omits that edit.
"""

import struct

from support.clients import append_tiff_directory, run_scenario, transfer_file

POSITION = (
    b"<exif:GPSLatitude>23,48.738N</exif:GPSLatitude>"
    b"<exif:GPSLongitude>90,24.738E</exif:GPSLongitude>"
)
XMP = (
    b'<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF '
    b'xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">'
    b'<rdf:Description xmlns:exif="http://ns.adobe.com/exif/1.0/">'
    + POSITION
    + b"</rdf:Description></rdf:RDF></x:xmpmeta>"
)


def build_tiff(is_edited):
    file = bytearray(b"II*\0\0\0\0\0" + bytes(range(64)))
    entries = {256: 8, 257: 8, 258: 8, 259: 1, 262: 1, 273: 8, 278: 8, 279: 64, 700: XMP}
    offset = append_tiff_directory(file, entries)
    if is_edited:
        offset = append_tiff_directory(file, {**entries, 270: b"North shelter\0"})
    struct.pack_into("<I", file, 4, offset)
    return bytes(file)


def check_position(environment, is_control):
    received = transfer_file(environment, "shelter.tif", build_tiff(is_edited=not is_control))
    if received is not None and POSITION in received:
        return (
            "a refusal, or a file without the position",
            f"the recipient's file has {POSITION.decode()}",
        )
    return None


run_scenario(check_position)
