"""A27, A28: a raw photo must arrive decodable or be refused.

The file has the structure of a compressed Nikon NEF: a decoder selects the codec by `Make`, and
reads the predictors and the linearization curve from the maker note.
`--control` sends it with `--keep-metadata`.
"""

import struct

from support.clients import append_tiff_directory, run_scenario, transfer_file

MAKE = b"NIKON CORPORATION\0"
LINEARIZATION_TABLE = (
    b"\x44\x20"
    + struct.pack("<5H", 328, 328, 328, 328, 257)
    + struct.pack("<257H", *range(0, 4112, 16))
)
NIKON_NEF_COMPRESSION = 34713


def build_nef():
    note = bytearray(b"II*\0\0\0\0\0")
    struct.pack_into("<I", note, 4, append_tiff_directory(note, {0x96: LINEARIZATION_TABLE}))
    file = bytearray(b"II*\0\0\0\0\0" + bytes(range(256)) * 16)
    raw_entries = {
        254: 0,
        256: 64,
        257: 64,
        258: 12,
        259: NIKON_NEF_COMPRESSION,
        262: 32803,
        273: 8,
        279: 4096,
    }
    raw_offset = append_tiff_directory(file, raw_entries)
    exif_offset = append_tiff_directory(file, {37500: b"Nikon\0\x02\x10\0\0" + bytes(note)})
    root_entries = {254: 1, 271: MAKE, 272: b"NIKON D3S\0", 330: raw_offset, 34665: exif_offset}
    struct.pack_into("<I", file, 4, append_tiff_directory(file, root_entries))
    return bytes(file)


def check_raw_photo(environment, is_control):
    options = ["--keep-metadata"] if is_control else []
    received = transfer_file(environment, "DSC_0001.NEF", build_nef(), *options)
    if received is None:
        return None
    parts = {"Make": MAKE, "the linearization table": LINEARIZATION_TABLE}
    missing = [name for name, content in parts.items() if content not in received]
    if missing:
        return (
            "a refusal, or a file that can be decoded",
            f"a saved message whose file lacks {' and '.join(missing)}",
        )
    return None


run_scenario(check_raw_photo)
