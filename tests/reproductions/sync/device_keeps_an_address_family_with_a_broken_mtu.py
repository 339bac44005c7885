"""A device that has once used an address family with a broken MTU keeps dialing that family.

The relays have a name with both families, and the resolver prefers IPv4. IPv6 drops packets over
1,280 bytes. IPv4 is unavailable for 3 s after three senders start, as before a DHCP lease.
Each then sends 3,000 bytes. With `--control`, IPv4 is available from the start. Needs `nft`.
"""

import os
import subprocess
import time
from pathlib import Path

from support.client import Cluster, Environment, Relay, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_command, run_scenario, wait_until_ready

HOST, PORTS, SENDER_COUNT, DEADLINE_S, TIMEOUT_S = "relay.test", (7400, 7401, 7402), 3, 30, 75


def start_named_cluster(environment: Environment) -> Cluster:
    Path("/proc/sys/net/ipv6/conf/lo/disable_ipv6").write_text("0")
    for name, content in (
        ("hosts", f"::1 {HOST}\n127.0.0.1 {HOST}\n"),
        ("gai.conf", "precedence ::ffff:0:0/96 100\n"),
    ):
        (environment.root / name).write_text(content)
        subprocess.run(["mount", "--bind", environment.root / name, f"/etc/{name}"], check=True)
    directory = environment.allocate_path("network")
    specifications = [f"{HOST}:{port},listen=[::]:{port}" for port in PORTS]
    run_command(environment, "network", "create", "--data-dir", str(directory), *specifications)
    relays = []
    for path in directory.glob("relays/*/relay.toml"):
        command = [environment.binary, "relay", "--config", str(path)]
        process = environment.start_process(command, environment.root / "relays.log")
        relays.append(Relay(environment, path.parent.name, path.parent / "data", command, process))
    cluster = Cluster(environment, relays[0].process, str(directory / "network.json"), relays)
    wait_until_ready(cluster)
    return cluster


def add_drop_rule(family: str, condition: str) -> None:
    chain = f"chain input {{\ntype filter hook input priority 0;\n{condition} drop\n}}"
    table = f"table {family} faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def run_test(environment: Environment, is_control: bool) -> tuple[bool, str]:
    cluster = start_named_cluster(environment)
    reader = cluster.create_device("reader").start()
    senders = [cluster.create_device(f"sender{index}").start() for index in range(SENDER_COUNT)]
    group_id = reader.create_group("group", senders)
    for sender in senders:
        wait_until(lambda: group_id in sender.get_group_names(), f"{sender.name} has joined")
        sender.wait_until_saved(sender.send_message(group_id, "first"))
        sender.stop()
    add_drop_rule("ip6", "meta length > 1280")
    if not is_control:
        add_drop_rule("ip", f"tcp dport {PORTS[0]}-{PORTS[-1]} tcp flags syn")
    for sender in senders:
        sender.start()
    time.sleep(3)
    if not is_control:
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
    time.sleep(3)

    texts = {os.urandom(1500).hex() for _ in senders}
    start_time = time.monotonic()
    for sender, text in zip(senders, texts, strict=True):
        sender.send_message(group_id, text)
    measure_wait(lambda: texts <= set(list_texts(reader, group_id)), TIMEOUT_S, 0.2)
    delay_s, count = time.monotonic() - start_time, len(texts & set(list_texts(reader, group_id)))
    summary = (
        f"expected {SENDER_COUNT} messages within {DEADLINE_S} s, got {count} after {delay_s:.1f} s"
    )
    return delay_s <= DEADLINE_S, summary


run_scenario(run_test)
