#!/usr/bin/env python3
"""Checks B2 and C1 for every relay as the only survivor. Takes the options of record_history.py.

All links are cut at the end of the workload, without a settle time. Each relay then gets its own
witness, which must show every saved message and file that names this relay. Relay faults that lose
data are left out. Exits with 1 on a violation. Requires root.
"""

import json
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from check_history import History, check_downloads
from record_history import Recorder, open_environment, parse_arguments

CATCH_UP_S = 25
LOSSY_FAULTS = {"wipe", "rollback", "corrupt", "replace"}


class SurvivorRecorder(Recorder):
    def start_network(self):
        super().start_network()
        devices = self.users[0]["devices"]
        for _ in self.network.relays[1:]:
            self.link_device(devices[0])
        time.sleep(6)
        self.witnesses = devices[1:]
        for witness in self.witnesses[1:]:
            self.stop_witness(witness)
        self.network.wait_until_ready = lambda timeout_s: None  # Faults may overlap a catch-up.

    def run(self):
        self.start_network()
        threads = self.start_workload()
        time.sleep(self.arguments.seconds - 0.5)
        heal = self.network.block_packets([(None, None)])
        for thread in threads:
            thread.join()
        time.sleep(3)
        self.is_finished = True
        for device in self.devices:
            device.process.kill()
        pairs = list(zip(self.network.relays, self.witnesses, strict=True))
        self.network.block_packets(
            [
                (a, b)
                for left in pairs
                for right in pairs
                if left != right
                for a in left
                for b in right
            ]
        )
        heal()
        for relay, witness in pairs:
            witness.store["survivor"] = [relay.name, relay.config_path.parent.name]
            relay.restart()
            self.start_device(witness)
        time.sleep(CATCH_UP_S)
        with ThreadPoolExecutor(len(pairs)) as executor:
            list(executor.map(self.read_witness, self.witnesses))
        for send in self.record["sends"]:
            send.pop("body"), send.pop("file", None)

    def read_witness(self, witness):
        self.take_snapshot(witness)
        markers = {s["marker"] for s in self.record["sends"] if has_receipt(s, witness.store)}
        for group_id, group in witness.store["snapshot"]["groups"].items():
            for message in group["messages"]:
                if message["attachment"] and message["marker"] in markers:
                    self.download_file(witness, group_id, message, 10)


def has_receipt(send, store):
    saved_states = (state for state in send["states"] if state[1] == "saved")
    return any(i.startswith(store["survivor"][1]) for state in saved_states for i in state[3])


def check_witnesses(history):
    for store in history.final_stores:
        groups, lost = store["snapshot"]["groups"], defaultdict(list)
        shown = {m["marker"] for group in groups.values() for m in group["messages"]}
        for send, event_id, _ in history.get_saved_sends():
            if (
                has_receipt(send, store)
                and event_id in history.events
                and history.get_entitlement(store["user_id"], event_id) == "yes"
            ):
                history.statistics["messages"] += 1
                if send["marker"] not in shown:
                    lost[send["group_id"]].append(event_id)
        for group_id, event_ids in lost.items():
            yield (
                f"{store['name']} with {store['survivor']} lacks {len(event_ids)} in "
                f"{group_id[:6]} ({groups.get(group_id, {}).get('membership')}): "
                f"{history.describe_event(event_ids[0])} .. {history.describe_event(event_ids[-1])}"
            )


def main():
    arguments = parse_arguments()
    arguments.survivors = 1
    kinds = (kind for kind in arguments.relay_faults.split() if kind not in LOSSY_FAULTS)
    arguments.relay_faults = " ".join(kinds)
    with open_environment() as environment:
        recorder = SurvivorRecorder(environment, arguments)
        recorder.run()
        arguments.output.write_text(json.dumps(recorder.record))
    sys.setrecursionlimit(100_000)
    history = History(json.loads(arguments.output.read_text()))
    violations = [*check_witnesses(history), *check_downloads(history), *history.record["errors"]]
    print(*violations, f"checked: {dict(history.statistics)}", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
