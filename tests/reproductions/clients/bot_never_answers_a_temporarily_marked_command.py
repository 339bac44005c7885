"""E6: the example bot must answer a saved command whose `after_removal` mark is lifted later.

`HOSKA_BINDINGS` is the directory with `hoska.py`, and `HOSKA_BOT` the bot's source file.
`--control` starts the bot after the mark is lifted.
"""

import os
import sys
import time
from pathlib import Path

from support.client import require, wait_until
from support.clients import run_json_command, run_scenario, wait_for_membership, wait_until_uploaded

BINDINGS = Path(os.environ.get("HOSKA_BINDINGS", "target/bindings/python")).resolve()
BOT = Path(os.environ.get("HOSKA_BOT", "examples/bot.py")).resolve()
ANSWER_TIMEOUT_S = 15


def check_answer(environment, is_control):
    cluster = environment.start_cluster()
    admin, author, courier, bot = (
        cluster.create_device(name).start() for name in ("Admin", "Author", "Courier", "Bot")
    )
    group_id = admin.create_group("Water", [author, courier, bot])
    for device in (author, courier, bot):
        wait_for_membership(device, group_id)
    wait_until_uploaded(admin)
    admin.stop()
    bot.stop()
    command_id = author.wait_until_saved(author.send_message(group_id, "!ping"))["event_id"]

    def start_bot():
        command = [
            "env",
            f"PYTHONPATH={BINDINGS}",
            sys.executable,
            str(BOT),
            str(bot.data_directory),
        ]
        return environment.start_process(command, environment.root / "bot.log")

    def is_marked():
        return any(message["after_removal"] for message in courier.get_messages(group_id))

    def list_answers():
        return [
            message for message in courier.get_messages(group_id) if message["parent"] == command_id
        ]

    # The offline admin has not seen the command, so the cutoff in its export is provisional.
    export_path = str(environment.root / "removal.ndjson")
    run_json_command(admin, "group", "remove", "Water", "Author")
    run_json_command(admin, "export", export_path)
    run_json_command(courier, "import", export_path)
    wait_until(
        lambda: courier.get_status()["unsaved_imports"] == 0,
        "the courier has uploaded the removal",
        20,
    )
    if not is_control:
        process = start_bot()
        time.sleep(5)

    admin.start()
    wait_until(lambda: not is_marked(), "the final cutoff lifts the mark", 30)
    if is_control:
        wait_until_uploaded(admin)
        process = start_bot()
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    while not list_answers() and time.monotonic() < deadline:
        time.sleep(0.2)
    require(
        process.is_running(),
        f"the bot has exited: {(environment.root / 'bot.log').read_text()[-300:]}",
    )
    answer_count = len(list_answers())
    return (
        None
        if answer_count == 1
        else ("1 answer to the saved, unmarked command", f"{answer_count} answers")
    )


run_scenario(check_answer)
