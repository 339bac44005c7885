"""Relay faults under steady traffic: `takeovers.py relays=6 seed=1 seconds=200 [faults=a,b]`."""

import os
import random
import signal
import threading
import time
from collections import Counter
from contextlib import suppress

from topology import Topology, get_cpu_seconds, get_option

from support.client import ContractError, wait_until
from support.common import get_connectivity, measure_wait
from support.sync import list_texts, run_scenario, wait_until_caught_up

FAULTS = [
    "pause_edge",
    "kill_edge",
    "flap_edge",
    "pause_zone",
    "kill_zone",
    "flap_zone",
    "cut_edge",
    "cut_link",
    "drop_edge",
    "pause_both",
    "flap_random",
    "mute_edge",
    "cut_zone",
    "wipe_edge",
    "add_edge",
    "deafen_edge",
    "deafen_zone",
    "mute_zone",
    "overlap_edge",
    "drop_zone",
]


def inject_fault(topology, generator, fault, device) -> None:
    state = get_connectivity(device)
    edge = topology.get_relay(state["edge"])
    action, _, scope = fault.partition("_")
    targets = [edge]
    if scope == "zone":
        targets = [relay for relay in topology.relays if relay.zone == edge.zone]
    elif scope == "both" and state["standby"] and len(topology.relays) > 3:
        targets.append(topology.get_relay(state["standby"]))
    hosts = [relay.host for relay in targets]
    others = [relay.host for relay in topology.relays if relay not in targets]
    if action == "flap":
        end_time = time.monotonic() + 13
        while time.monotonic() < end_time:
            if scope == "random":
                targets = [generator.choice(topology.relays)]
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for relay in targets:
                    relay.process.send_signal(number)
                time.sleep(generator.choice([0.03, 0.1, 0.3, 1.2]))
        return
    if action == "wipe":
        edge.erase_data()
        edge.restart()
        time.sleep(8)
        return
    if action == "add":
        topology.add_relays(1)
        edge.process.send_signal(signal.SIGSTOP)
        with suppress(ContractError):  # The paused relay cannot confirm.
            topology.run_operator_command("publish")
    elif action == "deafen":
        topology.partition_hosts(hosts, others, is_one_way=True)
    elif action == "overlap":
        topology.partition_hosts(hosts, others)
        time.sleep(generator.uniform(0, 2))
        targets = [generator.choice([relay for relay in topology.relays if relay not in targets])]
        targets[0].process.send_signal(signal.SIGSTOP)
    elif action == "cut":
        topology.partition_hosts(hosts, generator.sample(others, 1) if scope == "link" else others)
    elif action == "mute":
        topology.partition_hosts(others, hosts, is_one_way=True)
    elif action == "drop":
        topology.partition_hosts(hosts, [device.link])
    else:
        for relay in targets:
            relay.process.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGKILL)
    time.sleep(13)
    topology.heal_partitions()
    for relay in targets:
        relay.restart() if action == "kill" else relay.process.send_signal(signal.SIGCONT)


def measure_idle_usage(topology, devices) -> str:
    def read_counters():
        hosts = [relay.host for relay in topology.relays] + [device.link for device in devices]
        return [
            (get_cpu_seconds(item.process.pid), host.get_byte_count())
            for item, host in zip(topology.relays + devices, hosts, strict=True)
        ]

    before = read_counters()
    time.sleep(10)
    usage = [(b[0] - a[0], b[1] - a[1]) for a, b in zip(before, read_counters(), strict=True)]
    parts = {"relay": usage[: len(topology.relays)], "device": usage[len(topology.relays) :]}
    return ", ".join(
        f"{name} max {max(u[0] for u in part) * 10:.1f}% CPU {max(u[1] for u in part) // 10} B/s"
        for name, part in parts.items()
    )


def run_test(environment, _is_control):
    generator = random.Random(int(get_option("seed", "1")))
    topology = Topology(environment, int(get_option("relays", "6")))
    devices = [topology.start_device(f"device{index}") for index in range(5)]
    group_ids = [
        devices[index].create_group("group", devices[:index] + devices[index + 1 :])
        for index in range(4)
    ]
    for device in devices:
        wait_until(lambda: set(group_ids) <= set(device.get_group_names()), "all have joined", 40)
        wait_until_caught_up(device)
    for device in devices[: int(get_option("low_power", "0"))]:
        device.request_json("PUT", "/v1/power-mode", {"is_low_power": True})
    time.sleep(3)
    print("idle before:", measure_idle_usage(topology, devices), flush=True)
    sends, arrivals, counts = {}, {}, Counter()
    phase, is_sending, is_polling = ["none"], [True], [True]

    def send_messages():
        while is_sending[0]:
            device, group_id = random.choice(devices), random.choice(group_ids)
            text, start_time = str(len(sends)), time.monotonic()
            operation_id = device.send_message(group_id, text)
            sends[text] = (start_time, phase[0], device, operation_id)
            time.sleep(random.expovariate(float(get_option("rate", "10"))))

    def poll_feed(device):
        after = 0
        while is_polling[0]:
            for entry in device.request_json("GET", f"/v1/feed?after={after}&messages=true")[
                "entries"
            ]:
                after = entry["sequence"]
                if entry["change"] == "applied" and entry.get("message"):
                    key = (device.name, entry["message"]["text"])
                    arrivals.setdefault(key, time.monotonic())
                    counts[key] += 1
            time.sleep(0.1)

    threading.Thread(target=send_messages, daemon=True).start()
    for device in devices:
        threading.Thread(target=poll_feed, args=(device,), daemon=True).start()
    faults = get_option("faults", ",".join(FAULTS)).split(",")
    generator.shuffle(faults)
    end_time, phases = time.monotonic() + float(get_option("seconds", "200")), []
    while time.monotonic() < end_time:
        fault = faults[len(phases) % len(faults)]
        phase[0] = f"{len(phases)}:{fault}"
        phases.append(phase[0])
        inject_fault(topology, generator, fault, generator.choice(devices))
        time.sleep(4)
    is_sending[0] = False
    time.sleep(1)
    measure_wait(lambda: len(arrivals) == len(sends) * len(devices), 30)
    is_polling[0], is_kept = False, True
    for name in phases:
        texts = [text for text, send in sends.items() if send[1] == name]
        delays = sorted(
            arrivals.get((device.name, text), float("inf")) - sends[text][0]
            for text in texts
            for device in devices
        )
        labeled_count = sum(
            sends[text][2].get_operation(sends[text][3])["sealed_unsynced"] for text in texts
        )
        is_kept &= max(delays, default=0) <= 10
        if delays:
            print(
                f"{name} deliveries={len(delays)} "
                f"p99={delays[len(delays) * 99 // 100]:.2f} "
                f"max={delays[-1]:.2f} {labeled_count=}"
            )
    duplicate_count = sum(count > 1 for count in counts.values())
    is_ordered = all(
        len({tuple(list_texts(d, group_id)) for d in devices}) == 1 for group_id in group_ids
    )
    unsaved_counts = [device.get_status()["unsaved"] for device in devices]
    print(f"{duplicate_count=} {is_ordered=} {unsaved_counts=}", flush=True)

    def count_connections():
        return [device.link.count_relay_connections() for device in devices]

    settle_s = measure_wait(lambda: set(count_connections()) == {2}, 90, 1)
    print(f"{settle_s=} connections={count_connections()}")
    print("idle after:", measure_idle_usage(topology, devices))
    is_kept &= (
        is_ordered and not duplicate_count and not any(unsaved_counts) and settle_s is not None
    )
    return is_kept, f"{is_kept=} messages={len(sends)} load={os.getloadavg()[0]:.0f}"


run_scenario(run_test)
