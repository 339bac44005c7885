"""E6: the example bot must keep answering after it has lost its position, also with a deleted
conversation.

`HOSKA_BINDINGS` is the directory with `hoska.py`, and `HOSKA_BOT` the bot's source file.
`--control` leaves the group without deleting the conversation.
"""

import os
import sys
import time
from pathlib import Path

from support.client import wait_until
from support.clients import run_json_command, run_scenario, wait_for_membership, wait_until_uploaded
from support.common import get_texts

BINDINGS = Path(os.environ.get("HOSKA_BINDINGS", "target/bindings/python")).resolve()
BOT = Path(os.environ.get("HOSKA_BOT", "examples/bot.py")).resolve()
ANSWER_TIMEOUT_S = 12


def check_answer(environment, is_control):
    cluster = environment.start_cluster()
    user, bot = (cluster.create_device(name).start() for name in ("User", "Bot"))
    old_group_id, live_group_id = (user.create_group(name, [bot]) for name in ("Exercise", "Flood"))
    for group_id in (old_group_id, live_group_id):
        wait_for_membership(bot, group_id)
    user.send_message(old_group_id, "The exercise is over")
    wait_until(lambda: get_texts(bot, old_group_id), "the bot's device has the message", 20)
    run_json_command(bot, "group", "leave", "Exercise")
    wait_for_membership(bot, old_group_id, "removed")
    wait_until_uploaded(bot)
    bot.stop()
    if not is_control:
        run_json_command(bot, "storage", "delete-conversation", "Exercise")
    # A kill during `Path.write_text` leaves this state.
    (bot.data_directory / "bot-position").write_text("")

    user.wait_until_saved(user.send_message(live_group_id, "!ping"))
    log_path = environment.root / "bot.log"
    command = ["env", f"PYTHONPATH={BINDINGS}", sys.executable, str(BOT), str(bot.data_directory)]
    process = environment.start_process(command, log_path)
    wait_until(lambda: "Invite this contact" in log_path.read_text(), "the bot has started", 20)
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    while time.monotonic() < deadline:
        if "pong, User" in get_texts(user, live_group_id):
            return None
        if not process.is_running():
            process = environment.start_process(command, log_path)
        time.sleep(1)
    errors = [
        line
        for line in log_path.read_text().splitlines()
        if "HoskaError" in line and not line.startswith(" ")
    ]
    return "an answer in the live group", f"no answer, and {len(errors)} crashes: {errors[-1:]}"


run_scenario(check_answer)
