#!/usr/bin/env python3
"""With latency between relays, a reply to an expired message is hedged forever and never saved."""

from __future__ import annotations

import asyncio
import json
import threading
import time
from contextlib import suppress

from support.client import Environment, allocate_port, require
from support.common import RelayClock, poll_until, run_script
from support.operator import Network, Relay

ONE_WAY_DELAY_S = 0.2


class ProxiedNetwork(Network):
    """Delays the links between relays by `delay_s` in each direction, and no other connection."""

    delay_s = 0.0

    def add_relays(self, count: int, command: str = "add-relay") -> list[Relay]:
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        specifications, metrics_ports = [], {}
        for _ in range(count):
            port, listen_port, metrics_port = (allocate_port() for _ in range(3))
            metrics_ports[f"127.0.0.1:{port}"] = metrics_port
            specifications.append(
                f"127.0.0.1:{port},listen=127.0.0.1:{listen_port},metrics=127.0.0.1:{metrics_port}"
            )
            asyncio.run_coroutine_threadsafe(self.start_proxy(port, listen_port), loop).result()
        descriptions = json.loads(self.run(command, *specifications, "--json").stdout)["relays"]
        self.relays += [Relay(self, it, metrics_ports[it["address"]]) for it in descriptions]
        return self.relays

    async def start_proxy(self, port: int, target_port: int) -> None:
        async def copy_stream(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
        ) -> None:
            loop = asyncio.get_running_loop()
            with suppress(OSError):
                while data := await reader.read(65536):
                    loop.call_later(delay_s, writer.write, data)
            loop.call_later(delay_s, writer.close)

        async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                relay_reader, relay_writer = await asyncio.open_connection("127.0.0.1", target_port)
                client_hello = await reader.read(65536)
            except OSError:
                writer.close()
                return
            relay_writer.write(client_hello)
            delay_s = self.delay_s if b"hoska-relay" in client_hello else 0
            await asyncio.gather(
                copy_stream(reader, relay_writer, delay_s),
                copy_stream(relay_reader, writer, delay_s),
            )

        await asyncio.start_server(serve_client, "127.0.0.1", port)


def check(environment: Environment, is_control: bool) -> str | None:
    clock, network = RelayClock(environment), ProxiedNetwork(environment)
    network.command_prefix = clock.command_prefix
    network.delay_s = 0 if is_control else ONE_WAY_DELAY_S
    network.start().run("set-retention", "--days", 30)
    network.run("publish")
    sender, reader = (network.create_device(name).start() for name in ("sender", "reader"))
    group_id = sender.create_group("Water", [reader])
    reader.wait_until_joined(group_id)
    parent_id = sender.wait_until_saved(sender.send_message(group_id, "question"))["event_id"]
    sender.send_batch(group_id, [f"message {index}" for index in range(600)])
    sender.wait_until_all_saved()
    time.sleep(3)
    clock.advance_hours(31 * 24)
    time.sleep(5)
    network.wait_until_ready()
    require(
        all(relay.get_metrics()["expired_events_total"] > 0 for relay in network.relays),
        "nothing has expired",
    )
    for index in range(20):
        sender.wait_until_saved(sender.send_message(group_id, f"recent {index}"))

    def get_sent_bytes() -> int:
        return sender.request_json("GET", "/v1/connectivity")["sent_bytes"]

    sent_bytes = get_sent_bytes()
    operation_id = sender.send_message(group_id, "answer", parent=parent_id)
    if poll_until(lambda: sender.get_operation(operation_id)["state"] == "saved", 30):
        return None
    operation = sender.get_operation(operation_id)
    return (
        f"expected `saved`, got after 30 s: state {operation['state']}, relays "
        f"{operation['relays']}, error {operation['error']}, delivered "
        f"{'answer' in reader.get_texts(group_id)}, {get_sent_bytes() - sent_bytes} bytes sent"
    )


if __name__ == "__main__":
    run_script(check)
