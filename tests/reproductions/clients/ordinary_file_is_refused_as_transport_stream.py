"""A bitmap and a Windows-1252 table are refused as MPEG transport streams.

`--control` changes the repeated byte from 0x47 to 0x48.
"""

import struct

from support.client import Environment
from support.clients import Violation, run_scenario, transfer_file


def run_test(environment: Environment, is_control: bool) -> Violation:
    repeated_byte = 0x48 if is_control else 0x47
    pixels = bytes([0xC0, 0x80, repeated_byte]) * 200 * 200
    header = struct.pack("<2sIIIIiiHH24x", b"BM", 54 + len(pixels), 0, 54, 40, 200, 200, 1, 24)
    rows = (
        f"{chr(repeated_byte)}-{index:04};Léogâne;rice;{index % 90 + 10} kg;open\r\n"
        for index in range(200)
    )
    files = {"map.bmp": header + pixels, "stock.csv": "".join(rows).encode("cp1252")}
    refused_names = [
        name
        for name, content in files.items()
        if transfer_file(environment, name, content) != content
    ]
    return (
        ("both files are sent unchanged", f"{refused_names} refused or changed")
        if refused_names
        else None
    )


run_scenario(run_test)
