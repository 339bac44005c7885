#!/usr/bin/env python3
"""A home that is catching up signs for messages before it has their groups' invitations.

With --control, the home has caught up before the messages are sent. With --two-relays, the network
has two relays, so only the sender and one listed relay are destroyed.
"""

from __future__ import annotations

import asyncio
import json
import os
import shutil
import sys
import threading
from contextlib import suppress

from support.client import Environment, allocate_port, require
from support.common import poll_until, run_script
from support.operator import Network, Relay

GROUP_COUNT = 80
FILE_SIZE = 400_000
LINK_BYTES_PER_SECOND = 1_000_000


class ProxiedNetwork(Network):
    """Limits the rate of the links between relays while `is_limited` is set."""

    is_limited = False

    def add_relays(self, count: int, command: str = "add-relay") -> list[Relay]:
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        self.tasks: list[asyncio.Task | None] = []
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
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_link: bool
        ) -> None:
            with suppress(OSError):
                while data := await reader.read(16384):
                    if is_link and self.is_limited:
                        await asyncio.sleep(len(data) / LINK_BYTES_PER_SECOND)
                    writer.write(data)
                    await writer.drain()
            writer.close()

        async def serve_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.tasks.append(asyncio.current_task())
            try:
                relay_reader, relay_writer = await asyncio.open_connection("127.0.0.1", target_port)
                client_hello = await reader.read(65536)
            except OSError:
                writer.close()
                return
            relay_writer.write(client_hello)
            is_link = b"hoska-relay" in client_hello
            await asyncio.gather(
                copy_stream(reader, relay_writer, is_link),
                copy_stream(relay_reader, writer, is_link),
            )

        await asyncio.start_server(serve_client, "127.0.0.1", port)


def check(environment: Environment, is_control: bool) -> str | None:
    has_two_relays = "--two-relays" in sys.argv
    network = ProxiedNetwork(environment, 2 if has_two_relays else 3).start()
    survivor, *other_relays = network.relays
    sender = network.create_device("sender").start()
    members = [network.create_device(f"member{index}").start(offline=True) for index in range(8)]
    if not has_two_relays:
        survivor.stop()
    recipients = {}
    for index in range(GROUP_COUNT):
        member = members[index % len(members)]
        group_id = sender.create_group(f"Group {index}", [member])
        recipients[group_id] = member
        path, content = f"/v1/groups/{group_id}/files?name=a.bin", b"data" + os.urandom(FILE_SIZE)
        with sender.open_response("POST", path, content):
            pass
    sender.wait_until_all_saved(120)

    network.is_limited = not is_control
    if has_two_relays:
        survivor.stop()
        shutil.rmtree(survivor.data_directory)
    else:
        other_relays[1].process.kill()
    survivor.start()
    if is_control:
        require(poll_until(survivor.is_ready, 120), "the surviving relay is not ready")
        network.is_limited = True
    operation_ids = [sender.send_message(group_id, "saved") for group_id in recipients]
    for operation_id in operation_ids:
        operation = sender.wait_until_saved(operation_id, 180)
        require(survivor.id in operation["relays"], "the surviving relay is not listed")
    sender.process.kill()
    for relay in other_relays:
        relay.process.kill()
        shutil.rmtree(relay.data_directory)

    network.is_limited = False
    for relay in other_relays:
        relay.start()
    network.wait_until_ready(60)
    for member in members:
        member.stop()
        member.start()

    def count_messages() -> int:
        return sum(
            group_id in member.get_group_names() and "saved" in member.get_texts(group_id)
            for group_id, member in recipients.items()
        )

    if poll_until(lambda: count_messages() == GROUP_COUNT, 30):
        return None
    unknown_count = GROUP_COUNT - sum(len(member.get_group_names()) for member in members)
    return (
        f"expected {GROUP_COUNT} saved messages that list the surviving relay; got "
        f"{count_messages()}, and {unknown_count} groups are unknown to their member"
    )


if __name__ == "__main__":
    run_script(check)
