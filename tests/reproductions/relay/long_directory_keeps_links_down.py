#!/usr/bin/env python3
"""A restarted relay must get its links back although the directory has many revocations.

Requires the Python packages `blake3` and `cryptography`, which replace 30,000 calls of
`hoska network revoke-credential`.
"""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from support.client import Environment, require
from support.common import IS_CONTROL, run_scenario
from support.relay import (
    enter_network_namespace,
    get_cluster_status,
    get_relay_status,
    limit_loopback_rate,
    restart_relay,
    run_operator_command,
    wait_until_ready,
)

RELAY_COUNT = 8
REVOCATION_COUNT = 10 if IS_CONTROL else 29_000
# Both directions share the loopback interface, so this stands for 5 Mbit/s each way.
RATE = "10mbit"
READY_TIMEOUT_S = 75


def add_revocations(operator_directory: Path) -> None:
    from blake3 import blake3
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    from support.tls import encode_varint, prefix_length

    path = operator_directory / "directory.json"
    signed = json.loads(path.read_text())
    # The encoding below is that of a directory without URLs.
    del signed["websocket_urls"]
    directory, signed["format_version"] = signed["directory"], 1
    directory["revoked_credentials"] = [os.urandom(32).hex() for _ in range(REVOCATION_COUNT)]
    encoding = encode_varint(directory["version"]) + encode_varint(len(directory["relays"]))
    for relay in directory["relays"]:
        names = b"".join(prefix_length(1, relay[field].encode()) for field in ("address", "zone"))
        encoding += bytes.fromhex(relay["id"]) + names + b"\0"
    encoding += (
        encode_varint(REVOCATION_COUNT)
        + bytes.fromhex("".join(directory["revoked_credentials"]))
        + b"\0"
    )
    seed = bytes.fromhex(
        re.search("[0-9a-f]{64}", (operator_directory / "operator.key").read_text())[0]
    )
    digest = blake3(encoding, derive_key_context="hoska v1 relay directory").digest()
    signed["signature"] = Ed25519PrivateKey.from_private_bytes(seed).sign(digest).hex()
    path.write_text(json.dumps(signed))


def run(environment: Environment) -> tuple[bool, str]:
    cluster = environment.start_cluster(RELAY_COUNT)
    add_revocations(Path(cluster.network).parent)
    for arguments in (["revoke-credential", "--unlisted", os.urandom(32).hex()], ["publish"]):
        result = run_operator_command(cluster, "network", *arguments)
        require(result.returncode == 0, f"network {arguments[0]} failed: {result.stderr}")
    wait_until_ready(cluster)
    time.sleep(2)

    limit_loopback_rate(RATE)
    relay = cluster.relays[0]
    restart_relay(relay)
    started_at, max_peer_count = time.monotonic(), 0
    while max_peer_count < RELAY_COUNT - 1 and time.monotonic() < started_at + READY_TIMEOUT_S:
        time.sleep(1)
        if match := re.search(r"(\d+) peers", get_relay_status(cluster, relay)):
            max_peer_count = max(max_peer_count, int(match[1]))
    print(get_cluster_status(cluster))
    print(
        subprocess.run(
            ["tc", "-s", "qdisc", "show", "dev", "lo"], capture_output=True, text=True
        ).stdout
    )
    return max_peer_count == RELAY_COUNT - 1, (
        f"expected {RELAY_COUNT - 1} peers after the restart; "
        f"got at most {max_peer_count} in {time.monotonic() - started_at:.0f} s"
    )


enter_network_namespace()
run_scenario(run)
