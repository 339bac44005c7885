"""A27: positions between the samples of a video must be removed, also after uncompressed sound.

The sound track has QuickTime's nominal sample size of 1. `--control` gives it the real size of 2.
"""

from support.clients import build_box, build_movie, build_track, run_scenario, transfer_file

POSITION = b"$GPRMC,050607.00,A,2348.738,N,09024.738,E,0.0,0.0,040326,,,A*5C"
GPS_RECORD = build_box(b"free", b"GPS ", POSITION, b"\r\n\0")
FRAME = bytes(range(48))
SOUND_SAMPLE_COUNT = 800


def build_video(sound_sample_size):
    header = build_box(b"ftyp", b"qt  \0\0\0\0qt  ")
    period = FRAME + b"\1\0" * SOUND_SAMPLE_COUNT + GPS_RECORD
    frame_offsets = [len(header) + 8 + index * len(period) for index in range(2)]
    sound_offsets = [offset + len(FRAME) for offset in frame_offsets]
    video_track = build_track(b"vide", len(FRAME), 1, frame_offsets)
    sound_track = build_track(b"soun", sound_sample_size, SOUND_SAMPLE_COUNT, sound_offsets)
    return header + build_box(b"mdat", period * 2) + build_movie(video_track, sound_track)


def check_position(environment, is_control):
    received = transfer_file(environment, "dashcam.mov", build_video(2 if is_control else 1))
    if received is not None and POSITION in received:
        return (
            "a refusal, or a file without positions",
            f"{received.count(POSITION)} of 2 GPS records arrive",
        )
    return None


run_scenario(check_position)
