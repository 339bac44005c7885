"""Random faults around a removal: `leases.py relays=6 seed=1 seconds=200 [faults=a,b]`.

`exclusion=revocation` revokes a device of the admin instead. `settled=1` waits until the sender
has only two connections.
The removed member imports the sender's export, so that it has every ciphertext.
"""

import random
import signal
import threading
import time
from contextlib import suppress

from topology import Topology, get_option

from support.client import ContractError, wait_until
from support.common import get_connectivity
from support.sync import list_texts, run_scenario, wait_until_caught_up, wait_until_ready

FAULTS = [
    "suspend",
    "suspend_isolated",
    "restart_isolated",
    "outage_isolated",
    "suspend_later_isolated",
    "resume_isolated",
    "drop_sender",
    "drop_downlink",
    "delay_sender",
    "isolate_both",
    "isolate_one_way",
    "isolate_edge",
    "pause_edge",
    "pause_both",
    "wipe_edge",
    "restart_both",
    "add_relay",
]


def run_trial(topology, generator, fault, devices) -> bool:
    admin, sender, removed = devices
    is_revocation = get_option("exclusion", "removal") == "revocation"
    if is_revocation:
        removed.process.kill()
        removed = devices[2] = topology.start_device("sibling", link=True)
        device_id = admin.link_device(removed)
    is_held, is_low_power = generator.random() < 0.5, generator.random() < 0.3
    is_busy = generator.random() < 0.6
    sender.request_json("PUT", "/v1/power-mode", {"is_low_power": is_low_power})
    group_id = admin.create_group("group", [sender] if is_revocation else [sender, removed])
    if is_held:
        path = f"/v1/groups/{group_id}/unsynced-sealing"
        admin.request_json("PUT", path, {"unsynced_sealing": "hold"})
    admin.send_message(group_id, "setup")
    for device in (sender, removed):
        wait_until(lambda: "setup" in list_texts(device, group_id), "the member has joined", 40)
    if is_held:
        wait_until(
            lambda: (
                sender.request_json("GET", f"/v1/groups/{group_id}")["unsynced_sealing"] == "hold"
            ),
            "the sender has the setting",
        )
    wait_until_caught_up(sender)
    sender.wait_until_saved(sender.send_message(group_id, "before"), 30)
    time.sleep(generator.uniform(1, 3))
    if get_option("settled", "0") == "1":
        wait_until(
            lambda: sender.link.count_relay_connections() == 2, "no listener is left", 60, 0.5
        )
        is_busy = True
    connection_count = sender.link.count_relay_connections()
    state = get_connectivity(sender)
    edge, standby = (topology.get_relay(state[role]) for role in ("edge", "standby"))
    minority = [edge] if len(topology.relays) < 6 or fault == "isolate_edge" else [edge, standby]
    majority = [relay.host for relay in topology.relays if relay not in minority]
    all_hosts = [relay.host for relay in topology.relays]
    paused = {"pause_edge": [edge], "pause_both": minority, "resume_isolated": minority}.get(
        fault, []
    )
    if fault == "resume_isolated":
        for relay in paused:
            relay.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
    if "isolate" in fault or fault in ("wipe_edge", "restart_both", "add_relay"):
        near_hosts = [relay.host for relay in minority] + [sender.link]
        if fault == "add_relay":
            topology.add_relays(1)
            with suppress(ContractError):  # The new relay may not listen yet.
                topology.run_operator_command("publish")
            majority.append(topology.relays[-1].host)
        topology.partition_hosts(near_hosts, [*majority, admin.link], fault == "isolate_one_way")
    elif fault in ("drop_sender", "drop_downlink", "suspend"):
        topology.partition_hosts([sender.link], all_hosts, fault != "drop_sender")
    elif fault == "delay_sender":
        sender.link.round_trip_s = generator.choice([3, 6, 11, 22])
    for relay in paused:
        relay.process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    if fault in ("suspend", "suspend_isolated"):
        sender.process.send_signal(signal.SIGSTOP)
    elif fault == "restart_isolated":
        sender.process.kill()
    if is_revocation:
        admin.revoke_device(device_id)
    else:
        admin.remove_member(group_id, removed.get_user_id())
    wait_until(lambda: admin.get_status()["pending_exclusions"] == 0, "the removal is binding", 40)
    binding_time = time.monotonic()
    limit_s, duration_s, sends = 10.0, 13.0, {}
    if fault == "suspend_later_isolated":
        sender.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
    if fault.startswith("suspend"):
        suspension_s = generator.choice([0.55, 0.6, 0.6, 0.7, 1, 2, 12])
        time.sleep(max(0.0, start_time + suspension_s - time.monotonic()))
        if fault == "suspend" and generator.random() < 0.5:
            topology.heal_partitions()
        fault += f"({time.monotonic() - start_time:.2f} s)"
        # This request waits in the socket, so that it races with the detection of the suspension.
        threading.Timer(0.02, sender.process.send_signal, [signal.SIGCONT]).start()
        sends["0.001"] = sender.send_message(group_id, "0.001")
        limit_s, duration_s = 0.0, generator.choice([2, 5])
    elif fault == "restart_isolated":
        sender.start()
        limit_s, duration_s = 0.0, 5
    elif fault == "resume_isolated":
        # The relays resume with watermarks from before the exclusion in their sockets.
        delay_s = generator.choice([1.5, 3, 5, 8])
        for relay in paused:
            threading.Timer(delay_s, relay.process.send_signal, [signal.SIGCONT]).start()
        duration_s = delay_s + 11
    elif fault == "outage_isolated":
        for relay in minority:
            relay.process.kill()
        wait_until(lambda: not get_connectivity(sender)["edge"], "the outage is noticed", 20)
        for relay in minority:
            relay.restart()
        limit_s, duration_s = 0.0, 5
    elif fault in ("wipe_edge", "restart_both"):
        if fault == "wipe_edge":
            edge.erase_data()
        for relay in minority:
            relay.restart()
    if limit_s and not is_busy:
        time.sleep(max(0.0, binding_time + limit_s - time.monotonic()))
    end_time = (binding_time if limit_s else time.monotonic()) + duration_s
    while time.monotonic() < end_time:
        age_s = time.monotonic() - binding_time
        sends[f"{age_s:.3f}"] = sender.send_message(group_id, f"{age_s:.3f}")
        time.sleep(0.2)
    topology.heal_partitions()
    sender.link.round_trip_s = 0.04
    for relay in paused:
        relay.process.send_signal(signal.SIGCONT)
    heal_time = time.monotonic()
    operations = {text: sender.wait_until_saved(key, 60) for text, key in sends.items()}
    save_s = time.monotonic() - heal_time
    removed.import_lines(sender.export_lines())
    wait_until(lambda: removed.get_status()["pending"] == 0, "the import is applied")
    readable = set(list_texts(removed, group_id)) & set(sends)
    labeled = {text for text, operation in operations.items() if operation["sealed_unsynced"]}
    ages = [float(text) for text in readable - labeled]
    is_kept = not any(age > limit_s for age in ages) and not (is_held and labeled)
    wait_until(lambda: set(sends) <= set(list_texts(admin, group_id)), "the admin has all", 30)
    print(
        f"{'pass' if is_kept else 'VIOLATION'} {fault} relays={len(topology.relays)} {is_held=} "
        f"{is_low_power=} {is_busy=} binding_s={binding_time - start_time:.1f} sent={len(sends)} "
        f"readable={len(readable)} labeled={len(labeled)} "
        f"latest_unlabeled_s={max(ages, default=None)} {save_s=:.1f} {connection_count=}",
        flush=True,
    )
    return is_kept


def run_test(environment, _is_control):
    generator = random.Random(int(get_option("seed", "1")))
    topology = Topology(environment, int(get_option("relays", "6")))
    devices = [
        topology.start_device(name, name == "sender") for name in ("admin", "sender", "removed")
    ]
    faults = get_option("faults", ",".join(FAULTS)).split(",")
    generator.shuffle(faults)
    end_time, results = time.monotonic() + float(get_option("seconds", "200")), []
    while time.monotonic() < end_time:
        fault = faults[len(results) % len(faults)]
        try:
            results.append(run_trial(topology, generator, fault, devices))
        except ContractError as error:
            results.append(None)
            print(f"ERROR {fault}: {error}", [get_connectivity(devices[0])], flush=True)
            topology.heal_partitions()
            for process in [item.process for item in topology.relays + devices]:
                process.send_signal(signal.SIGCONT)
        wait_until_ready(topology.cluster, 60)
    return all(results), f"{results.count(True)} of {len(results)} trials passed"


run_scenario(run_test)
