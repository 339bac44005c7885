"""Silently drops the packets of chosen loopback connections, in a new network namespace.

A connection is identified by the group ID of the process that has opened it, and the port that it
has dialed. So every relay and every host runs under its own group ID.
"""

import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from ctypes import CDLL, get_errno

CLONE_NEWNET = 0x40000000


def run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def format_set(values: Iterable[int]) -> str:
    return "{" + ", ".join(map(str, values)) + "}"


def enter_network_namespace(gids: Iterable[int]) -> None:
    """Move this thread and its later children to a namespace that has only loopback."""
    if CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(f"a network namespace needs root: {os.strerror(get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    marks = "".join(f"ct state new meta skgid {gid} ct mark set {gid};" for gid in gids)
    run_nft(
        "table inet check {\n"
        f"chain output {{ type filter hook output priority 0; {marks} }}\n"
        "chain input { type filter hook input priority 0; }\n}\n"
    )


@contextmanager
def drop_connections(*cuts: tuple[list[int], list[int]]) -> Iterator[None]:
    """Each cut has group IDs, and ports that their processes cannot reach. Calls do not nest."""
    run_nft(
        "".join(
            f"add rule inet check input meta l4proto tcp ct mark {format_set(gids)} "
            f"ct original proto-dst {format_set(ports)} drop\n"
            for gids, ports in cuts
        )
    )
    yield
    run_nft("flush chain inet check input\n")
