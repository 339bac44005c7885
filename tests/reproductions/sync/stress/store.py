"""SIGKILL and a full disk under traffic, on tmpfs: `store.py seed=1 seconds=200`."""

import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress

from topology import Topology, get_option

from support.client import ContractError, HttpError, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario


def run_test(environment, _is_control):
    generator = random.Random(int(get_option("seed", "1")))
    topology = Topology(environment, 3)
    devices = victim, peer = [topology.start_device(name) for name in ("victim", "peer")]
    group_id = peer.create_group("group", [victim])
    wait_until(lambda: group_id in victim.get_group_names(), "the victim has joined")
    victim.stop()
    copy_path = victim.data_directory.rename(environment.allocate_path("copy"))
    victim.data_directory.mkdir()
    directory = str(victim.data_directory)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=512m,mode=700", "tmpfs", directory], check=True
    )
    shutil.copytree(copy_path, directory, dirs_exist_ok=True)
    victim.start()
    accepted, refused, outcomes, is_active = set(), set(), Counter(), [True]

    def send_messages(device, prefix):
        index = 0
        while is_active[0]:
            texts = [
                f"{prefix}{index + offset}-" + "x" * random.choice([1, 200, 9000])
                for offset in range(random.choice([1, 1, 1, 8]))
            ]
            index += len(texts)
            try:
                device.send_batch(group_id, texts)
                accepted.update(texts)
            except HttpError as error:
                outcomes[f"{error.status} {error.body[:90]}"] += 1
                refused.update(texts)
            except ContractError:
                outcomes["no response"] += 1
            time.sleep(random.uniform(0, 0.15))

    threads = [
        threading.Thread(target=send_messages, args=arguments, daemon=True)
        for arguments in ((victim, "a"), (victim, "b"), (peer, "c"))
    ]
    for thread in threads:
        thread.start()
    end_time, filler_path = (
        time.monotonic() + float(get_option("seconds", "200")),
        victim.data_directory / "filler",
    )
    while time.monotonic() < end_time:
        fault = generator.choice(["kill"] * 4 + ["full", "full_kill"])
        outcomes[fault] += 1
        if fault != "kill":
            with filler_path.open("ab", buffering=0) as file:
                with suppress(OSError):
                    while True:
                        file.write(bytes(1 << 20))
                free_bytes = generator.choice([0, 0, 8192, 100_000, 2_000_000])
                file.truncate(max(0, file.tell() - free_bytes))
            time.sleep(generator.uniform(1, 4))
            outcomes["exited while full"] += not victim.process.is_running()
        if fault != "full":
            victim.process.kill()
            with suppress(ContractError):
                victim.start()
            if fault == "full_kill":
                outcomes["started while full"] += victim.process.is_running()
                time.sleep(1)
        filler_path.unlink(missing_ok=True)
        if not victim.process.is_running():
            victim.start()
        time.sleep(generator.uniform(0, 1))
    is_active[0] = False
    for thread in threads:
        thread.join()
    settle_s = measure_wait(
        lambda: all(
            accepted <= set(list_texts(device, group_id)) and not device.get_status()["unsaved"]
            for device in devices
        ),
        60,
        2,
    )
    texts = [list_texts(device, group_id) for device in devices]
    applied = Counter(
        entry["event_id"] for entry in victim.get_feed() if entry["change"] == "applied"
    )
    defects = {
        "missing": [len(accepted - set(items)) for items in texts],
        "duplicated": [len(items) - len(set(items)) for items in texts],
        "refused but sent": [len(refused & set(texts[1]))],
        "applied twice": [sum(count > 1 for count in applied.values())],
        "order differs": [int(texts[0] != texts[1])],
    }
    is_kept = settle_s is not None and not any(map(any, defects.values()))
    return is_kept, f"{is_kept=} accepted={len(accepted)} {settle_s=} {defects} {dict(outcomes)}"


run_scenario(run_test)
