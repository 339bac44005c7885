"""A27: a QuickTime file must lose its position, whichever atom is first.

`--control` starts the file with `wide` instead of `free`, `skip` or `pnot`.
"""

import struct

from support.clients import build_box, build_movie, build_track, run_scenario, transfer_file

POSITION = b"+23.8123+090.4123/"
FRAME = bytes(range(48))


def build_video(first_atom):
    location = build_box(
        b"udta", build_box(b"\xa9xyz", struct.pack(">HH", len(POSITION), 0x15C7), POSITION)
    )
    track = build_track(b"vide", len(FRAME), 2, [len(first_atom) + 8])
    return first_atom + build_box(b"mdat", FRAME * 2) + build_movie(track, location)


def check_position(environment, is_control):
    atoms = [build_box(b"free"), build_box(b"skip"), build_box(b"pnot", bytes(6), b"PICT\0\1")]
    leaking_atoms = []
    for atom in [build_box(b"wide")] if is_control else atoms:
        received = transfer_file(environment, "clip.mov", build_video(atom))
        if received is not None and POSITION in received:
            leaking_atoms.append(atom[4:8].decode())
    if leaking_atoms:
        return (
            "a refusal, or a file without the position",
            f"the position arrives if the first atom is {leaking_atoms}",
        )
    return None


run_scenario(check_position)
