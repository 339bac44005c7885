"""A saved removal must bind a sender that reconnects once newly added relays are ready. Needs
iproute2 and nftables.
"""

import os
import subprocess
import time

from support.client import Environment, wait_until
from support.common import poll_until, run_script
from support.operator import Network, ResizableDisk, enter_mount_namespace

GROUP_COUNT = 250
FILE_SIZE = 700_000
DEVICE_GID = 5000

# Limits the links between relays to 40 Mbit/s together. Connections of devices are marked and
# unlimited.
SHAPING = f"""
nft add table ip marks
nft add chain ip marks output '{{ type route hook output priority 0; }}'
nft add rule ip marks output meta skgid {DEVICE_GID} ct mark set 1
nft add rule ip marks output ct mark 1 meta priority set 1:1
tc qdisc add dev lo root handle 1: htb default 2
tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000
tc class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 60000
tc qdisc add dev lo parent 1:2 tbf rate 40mbit burst 32k latency 50ms
"""


def check_removal(environment: Environment, is_control: bool) -> str | None:
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    with ResizableDisk(environment.root, 3072):
        network = Network(environment).start()
        admin, sender, target = (
            network.create_device(name).start() for name in ("admin", "sender", "target")
        )
        group_ids = [
            admin.create_group(f"Group {index}", [sender, target]) for index in range(GROUP_COUNT)
        ]
        for device in (sender, target):
            wait_until(
                lambda device=device: len(device.get_group_names()) == GROUP_COUNT,
                "all groups are joined",
                30,
            )
        for group_id in group_ids:
            with admin.open_response(
                "POST", f"/v1/groups/{group_id}/files?name=map.bin", os.urandom(FILE_SIZE)
            ):
                pass
        admin.wait_until_all_saved(60)
        target_id = target.get_user_id()
        target.stop()
        sender.stop()
        sender.start(offline=True)
        for group_id in group_ids:
            sender.send_message(group_id, "secret")
        sender.stop()
        admin.request_json("DELETE", f"/v1/users/{target_id}/memberships")
        admin.wait_until_all_saved()
        time.sleep(2)
        admin.stop()

        # The control has the same links and no new relays.
        subprocess.run(["sh", "-ec", SHAPING], check=True)
        if not is_control:
            for relay in network.add_relays(3):
                relay.start()
            network.run("publish", check=False)
        if not poll_until(lambda: network.run_cluster_status().returncode == 0, 70):
            return None
        sender.start(command_prefix=["setpriv", f"--regid={DEVICE_GID}", "--clear-groups"])
        # The kill precedes the documented fallback after 3 s, so only confirmed groups are sealed.
        time.sleep(2.5)
        sender.process.kill()
        # Cancelling what is still queued keeps the export from sealing it.
        sender.start(offline=True)
        for group_id in group_ids:
            for operation in sender.request_json("GET", f"/v1/groups/{group_id}/operations")[
                "operations"
            ]:
                if operation["state"] == "queued":
                    sender.request_json("DELETE", f"/v1/operations/{operation['operation_id']}")
        target.start(offline=True).import_lines(sender.export_lines())
        leak_count = sum("secret" in target.get_texts(group_id) for group_id in group_ids)
        if leak_count == 0:
            return None
        return (
            "expected: the removed member reads no message; got: it reads the message in "
            f"{leak_count} of {GROUP_COUNT} groups"
        )


if __name__ == "__main__":
    enter_mount_namespace("--net")
    run_script(check_removal)
