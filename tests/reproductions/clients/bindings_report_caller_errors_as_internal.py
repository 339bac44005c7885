"""E4: a wrong path or an occupied port must not be `HoskaError.Internal`, whose remedy is to reopen
the store.

`HOSKA_BINDINGS` is the directory with `hoska.py`. `--control` uses a valid path and a free port.
"""

import asyncio
import os
import socket
import sys

from support.clients import run_scenario

sys.path.insert(0, os.environ.get("HOSKA_BINDINGS", "target/bindings/python"))


async def list_internal_errors(environment, directory, is_control):
    import hoska

    errors = []
    regular_file = environment.root / "file"
    regular_file.touch()
    device = hoska.Device(directory, True)
    try:
        await device.create_backup(
            str((environment.root if is_control else regular_file) / "backup")
        )
    except hoska.HoskaError as error:
        errors.append(error)
    await device.shutdown()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = 0 if is_control else listener.getsockname()[1]
        try:
            await hoska.Device(
                directory, True, hoska.LanOptions(listen_address=f"127.0.0.1:{port}")
            ).shutdown()
        except hoska.HoskaError as error:
            errors.append(error)
    return [
        f"Internal: {error}" for error in errors if isinstance(error, hoska.HoskaError.Internal)
    ]


def check_errors(environment, is_control):
    directory = str(environment.start_cluster().create_device("Device").data_directory)
    errors = asyncio.run(list_internal_errors(environment, directory, is_control))
    return ("InvalidArgument, NotFound or Conflict", "; ".join(errors)) if errors else None


run_scenario(check_errors)
