"""E6: the example bot must repeat an answer that was queued when its store was copied.

With --control, the bot continues in its own directory.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from support.client import Environment, wait_until
from support.clients import Violation, run_scenario, wait_for_membership
from support.common import get_texts

BINDINGS = Path(os.environ.get("HOSKA_BINDINGS", "target/bindings/python")).resolve()
BOT = Path(os.environ.get("HOSKA_BOT", "examples/bot.py")).resolve()
ANSWER_TIMEOUT_S = 60


def check_answer(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    user, bot = (cluster.create_device(name).start() for name in ("User", "Bot"))
    group_id = user.create_group("Flood", [bot])
    wait_for_membership(bot, group_id)
    user.send_message(group_id, "!ping")
    wait_until(lambda: get_texts(bot, group_id), "the bot's device has the command", 60)
    event_id = bot.get_messages(group_id)[0]["event_id"]
    bot.stop()
    # This is the request that the bot makes without a connection.
    answer = {"text": "pong, User", "parent": event_id, "idempotency_key": f"answer {event_id}"}
    bot.start(offline=True).request_json("POST", f"/v1/groups/{group_id}/messages", answer)
    bot.stop()
    directory = bot.data_directory
    if not is_control:
        directory = shutil.copytree(directory, environment.root / "copy")

    command = ["env", f"PYTHONPATH={BINDINGS}", sys.executable, str(BOT), str(directory)]
    environment.start_process(command, environment.root / "bot.log")
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    while time.monotonic() < deadline:
        if get_texts(user, group_id) == ["!ping", "pong, User"]:
            return None
        time.sleep(0.5)
    return "one answer", str(get_texts(user, group_id))


run_scenario(check_answer)
