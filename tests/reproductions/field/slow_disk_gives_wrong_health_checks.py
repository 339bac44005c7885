"""A relay fails `/health` while it rebuilds its index, and passes `/ready` while its reads hang.

`--control` delays nothing.
"""

from __future__ import annotations

import http.client
import re
import socket
import time
from pathlib import Path

from support.client import Environment, allocate_port, wait_until
from support.common import IS_CONTROL
from support.field import create_user, poll_condition, run_scenario

BLOCKED_TIME_S = 20


def request_status(port: int, path: str) -> int | None:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=2)
    try:
        connection.request("GET", path)
        return connection.getresponse().status
    except OSError:
        return None
    finally:
        connection.close()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def check_health(environment: Environment) -> tuple[object, object]:
    cluster = environment.start_cluster()
    relay, metrics_port = cluster.relays[0], allocate_port()
    device = create_user(cluster, "sender")[0].start()
    device.wait_until_saved(device.send_message(device.create_group("Water", []), "first"))
    config_path = Path(relay.command[-1])
    config = re.sub(r"metrics_address = .*\n", "", config_path.read_text())
    config_path.write_text(f'metrics_address = "127.0.0.1:{metrics_port}"\n{config}')
    (relay_port,) = map(int, re.findall(r'listen_address = ".*:(\d+)"', config))
    segment = relay.data_directory / "log" / "0000000000"
    wait_until(lambda: segment.exists() and segment.stat().st_size, "the relay has events", 20)

    def build_tracer(delay: str) -> list[str]:
        injection = [] if IS_CONTROL else ["-e", f"inject=pread64:delay_enter={delay}"]
        return ["strace", "-f", "-o", "/dev/null", "-P", str(segment), *injection]

    log_path = environment.root / "relays.log"
    relay.process.kill()
    (relay.data_directory / "rebuild-index").touch()
    # With -D the relay stays the child process, and strace ends with it.
    relay.process = environment.start_process([*build_tracer("2s"), "-D", *relay.command], log_path)
    wait_until(lambda: request_status(metrics_port, "/health") == 200, "/health answers", 60)
    is_healthy_in_rebuild = not poll_condition(lambda: is_listening(relay_port), 1)

    relay.process.kill()
    wait_until(lambda: not is_listening(metrics_port), "the relay has stopped", 60)
    relay.restart()
    wait_until(lambda: request_status(metrics_port, "/ready") == 200, "the relay is ready", 60)
    environment.start_process([*build_tracer("60s"), "-p", str(relay.process.pid)], log_path)
    wait_until(lambda: "attached" in log_path.read_text(), "strace has attached")
    # A relay with an empty disk reads the events of the others.
    cluster.relays[1].erase_data()
    cluster.relays[1].restart()
    time.sleep(BLOCKED_TIME_S)
    is_unready = request_status(metrics_port, "/ready") == 503
    return (not IS_CONTROL, not IS_CONTROL), (is_healthy_in_rebuild, is_unready)


run_scenario(check_health)
