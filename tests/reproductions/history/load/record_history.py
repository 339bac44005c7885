#!/usr/bin/env python3
"""Runs a seeded workload with faults on real processes and writes what the HTTP API reported.
Requires root.

A store is one lifetime of a device's data directory: a restore or rollback starts a new store with
its own feed.
"""

import argparse
import base64
import glob
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from packet_delay import install_packet_delay
from relay_clock import RelayClock

from support.client import ContractError, HttpError, wait_until
from support.history import Network, clear_directory, open_environment, run_command

ACTIONS = (
    "add add outdated remove remove leave promote demote rename readmit link revoke reset "
    "recover create direct"
)
ACTIONS += " remove_dropped everywhere cancel_add"
LOCAL_ACTIONS = "transfer read dismiss download delete_files batch cancel"
DEVICE_FAULTS = (
    "kill term pause offline cut cut_in cut_out slow restore restore_drafts rollback full flap"
)
RELAY_FAULTS = (
    "kill term pause wipe rollback full full_all overload partition one_way isolate kill_all "
    "kill_two slow replace cut_links corrupt delete_index"
)
LAN_PORT = 7450
DEVICE_DISK_SIZE = 1 << 30
PROBE_WAIT_S = 12
MAX_POLL_COUNT, MAX_LIST_LENGTH = 20, 10_000
IDLE_INTERVAL_S = 6
now = time.monotonic


def hash_bytes(content):
    return hashlib.sha1(content).hexdigest()[:12]


def summarize_message(message):
    text = message["text"] or ""
    summary = {
        key: value
        for key, value in message.items()
        if key not in ("text", "author_name", "sent_at_ms")
    }
    return summary | {"marker": text.partition(" ")[0], "text_hash": hash_bytes(text.encode())}


def corrupt_log(generator, log_directory):
    """Flip 20 random bits in the written part of each file in `log_directory`."""
    for path in sorted(path for path in log_directory.rglob("*") if path.is_file()):
        content = path.read_bytes().rstrip(b"\0")
        with path.open("r+b") as file:
            for _ in range(20 if len(content) > 4096 else 0):
                offset = generator.randrange(4096, len(content))
                file.seek(offset)
                file.write(bytes([content[offset] ^ (1 << generator.randrange(8))]))


class Recorder:
    def __init__(self, environment, arguments):
        self.environment, self.arguments = environment, arguments
        self.devices, self.users, self.group_ids, self.pending_sends = [], [], [], {}
        self.send_counter, self.is_finished, self.end_time = itertools.count(), False, float("inf")
        self.record = {
            key: []
            for key in ("stores", "sends", "faults", "calls", "exits", "errors", "downloads")
        }
        self.record |= {"lan_links": [], "low_power_devices": [], "cascades": [], "cpu_usage": []}
        self.lan_devices = []
        self.record["arguments"] = {key: str(value) for key, value in vars(arguments).items()}

    def create_random(self, purpose):
        return random.Random(f"{self.arguments.seed} {purpose}")

    def is_running(self):
        return now() < self.end_time

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.record["errors"].append(traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    # Devices

    def create_device(self, user, **options):
        device = self.network.create_device(
            f"u{user['index']}d{next(user['device_counter'])}", **options
        )
        device.user, device.lock, device.is_available, device.is_lost = (
            user,
            threading.Lock(),
            False,
            False,
        )
        device.is_witness, device.group_ids = False, set()
        user["devices"].append(device)
        self.configure_device(device)
        self.begin_store(device, "init")
        self.start_device(device)
        self.devices.append(device)
        self.start_thread(self.poll_operations, device)
        return device

    def configure_device(self, device):
        """Draw the LAN peers, the power mode and the wall clock offset of `device`."""
        generator, arguments = self.create_random(f"options {device.name}"), self.arguments
        variables, options = [], []
        if generator.random() < arguments.lan_ratio and device.name != "u0d1":  # The witness.
            options += ["--lan-listen", f"0.0.0.0:{LAN_PORT}"]
            peer_count = min(arguments.lan_degree, len(self.lan_devices))
            for peer in generator.sample(self.lan_devices, peer_count):
                options += ["--lan-peer", f"{peer.host.address}:{LAN_PORT}"]
                self.record["lan_links"].append([device.name, peer.name])
            self.lan_devices.append(device)
        if generator.random() < arguments.low_power_ratio:
            options.append("--low-power")
            self.record["low_power_devices"].append(device.name)
        if arguments.clock_skew:
            offset_s = generator.randint(-arguments.clock_skew, arguments.clock_skew)
            library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
            variables = [f"LD_PRELOAD={library}", f"FAKETIME={offset_s:+}", "DONT_FAKE_MONOTONIC=1"]
        script = 'exec "$@" ' + " ".join(options)
        device.command_prefix = ["env", *variables, "sh", "-c", script, "sh"]

    def begin_store(self, device, origin):
        device.store = {
            "index": len(self.record["stores"]),
            "device": device.name,
            "device_id": device.device_id,
        }
        device.store |= {"user": device.user["index"], "origin": origin, "start": now(), "feed": []}
        device.store |= {"read_ids": [], "dismissed_ids": []}
        device.recent_messages = {}
        self.record["stores"].append(device.store)

    def start_device(self, device, offline=False):
        if getattr(device, "follower", None):
            device.follower.join()
        device.start(offline, device.command_prefix)
        device.follower = self.start_thread(
            self.follow_feed, device, device.store, device.recent_messages
        )
        device.is_available = True

    def follow_feed(self, device, store, recent_messages):
        headers = {"Accept": "text/event-stream"}
        if store["feed"]:
            headers["Last-Event-ID"] = str(store["feed"][-1]["sequence"])
        with (
            suppress(ContractError),
            device.open_response("GET", "/v1/feed?messages=true", None, headers, None) as stream,
        ):
            for line in stream:
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    entry = json.loads(line[5:])
                    if message := entry.get("message"):
                        entry["message"] = summarize_message(message)
                        recent_messages.setdefault(entry["group_id"], []).append(entry["message"])
                    if entry["kind"] == "create":
                        device.group_ids.add(entry["group_id"])
                    store["feed"].append(entry | {"time": now()})

    def call_api(self, device, action, method, path, body=None, **details):
        """Record one request. Its `status` is None if the outcome is unknown."""
        call = {
            "action": action,
            "store": device.store["index"],
            "time": now(),
            "status": None,
            **details,
        }
        self.record["calls"].append(call)
        try:
            call |= {"response": device.request_json(method, path, body), "status": 200}
        except HttpError as error:
            call |= {"status": error.status, "error": error.body.decode()[:250]}
        except ContractError as error:
            call["error"] = str(error)[-100:]
        call["end"] = now()
        return call.get("response")

    def start_network(self):
        generator = self.create_random("setup")
        if self.arguments.retention:
            self.install_relay_clock()
        self.install_device_disks()
        if self.arguments.max_round_trip:
            install_packet_delay(
                self.environment, self.arguments.max_round_trip, self.arguments.seed
            )
        self.network = Network(self.environment, self.arguments.relays)
        if self.arguments.retention:
            self.network.change_directory("set-retention", "--days", 30)
        for index in range(self.arguments.users):
            user = {"index": index, "devices": [], "device_counter": itertools.count()}
            self.users.append(user)
            first = self.create_device(user)
            user |= {"id": first.get_user_id(), "recovery_key": first.recovery_key}
            user["contacts"] = [first.get_identity()["contact"]]
            for _ in range(1 if index == 0 else generator.choice((0, 0, 1, 1, 2))):
                self.link_device(first)
        self.record["user_ids"] = [user["id"] for user in self.users]
        for size in (len(self.users) - 2, 8, 6, 5, *(4, 3) * 20)[: self.arguments.groups]:
            members = [
                *generator.sample(self.users[1:], min(size, len(self.users)) - 1),
                self.users[0],
            ]
            group_id = self.create_group(members[0]["devices"][0], members[1:])
            for user in members[1 : min(self.arguments.admins, len(members) - 1)]:
                self.set_role(members[0]["devices"][0], group_id, user["id"], "admin")
        time.sleep(3)
        self.witness = self.users[0]["devices"][1]  # User 0 is never the target of an exclusion.
        self.stop_witness(self.witness)

    def stop_witness(self, witness):
        witness.is_witness = witness.store["is_witness"] = True
        witness.lock.acquire()
        witness.is_available = False
        witness.stop()

    def install_device_disks(self):
        """Mount a tmpfs on each device's data directory before `init` creates its store."""
        allocate_path, lock = self.environment.allocate_path, threading.Lock()

        def allocate_mount_point(name):
            with lock:
                path = allocate_path(name)
            if re.fullmatch(r"u\d+d\d+", name):
                path.mkdir()
                options = f"size={DEVICE_DISK_SIZE},mode=700"
                run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", path)
            return path

        self.environment.allocate_path = allocate_mount_point

    def install_relay_clock(self):
        self.relay_clock, start_process = (
            RelayClock(self.environment),
            self.environment.start_process,
        )

        def start_with_clock(command, log_path):
            prefix = self.relay_clock.command_prefix * (command[1] == "relay")
            return start_process([*prefix, *command], log_path)

        self.environment.start_process = start_with_clock

    def expire_messages(self):
        """Advance the running time of all relays by 31 days in the middle of the run."""
        self.sleep_during_run(self.arguments.seconds / 2)
        with self.record_fault("relay-retention", *self.network.relays):
            self.relay_clock.advance_hours(31 * 24)
            time.sleep(2)

    def link_device(self, actor):
        device = self.create_device(actor.user, link=True)
        body = {"link_request": device.get_identity()["link_request"]}
        if not self.call_api(
            actor, "link", "POST", "/v1/devices", body, target_device=device.device_id
        ):
            device.is_available, device.is_lost = False, True
            device.process.kill()
        actor.user["contacts"].append(actor.get_identity()["contact"])

    def create_group(self, actor, users, direct=False):
        body = {
            "name": f"g{len(self.group_ids)}",
            "contacts": [user["contacts"][-1] for user in users],
            "direct": direct,
        }
        response = self.call_api(
            actor, "create", "POST", "/v1/groups", body, targets=[user["id"] for user in users]
        )
        if response and response["group_id"] not in self.group_ids:
            self.group_ids.append(response["group_id"])
        return response and response["group_id"]

    def set_role(self, actor, group_id, user_id, role):
        path = f"/v1/groups/{group_id}/members/{user_id}/role"
        action = "promote" if role == "admin" else "demote"
        self.call_api(actor, action, "PUT", path, {"role": role}, group_id=group_id, target=user_id)

    # Messages

    def create_send(self, generator, device, group_id):
        marker = f"m{next(self.send_counter)}"
        recent = device.recent_messages.get(group_id, [])[-generator.choice((5, 5, 5, 500)) :]
        text = f"{marker} " + "x" * min(
            60_000, int(self.arguments.text_scale * generator.lognormvariate(4.3, 1.3))
        )
        body = {
            "text": text,
            "idempotency_key": marker,
            "urgent": generator.random() < self.arguments.urgent_ratio,
        }
        body["parent"] = (
            generator.choice(recent)["event_id"] if recent and generator.random() < 0.3 else None
        )
        send = {
            "marker": marker,
            "store": device.store["index"],
            "group_id": group_id,
            "time": now(),
            "states": [],
        }
        send |= {
            "parent": body["parent"],
            "urgent": body["urgent"],
            "text_hash": hash_bytes(text.encode()),
            "body": body,
        }
        self.record["sends"].append(send)
        return send

    def send_messages(self):
        generator, scheduled_time = self.create_random("traffic"), now()
        with ThreadPoolExecutor(48) as executor:
            while self.is_running():
                rate = self.arguments.rate * (3 if int(now()) % 17 < 2 else 0.7)
                scheduled_time += generator.expovariate(rate)
                time.sleep(max(0.0, scheduled_time - now()))
                group_id = generator.choices(
                    self.group_ids,
                    [(i + 1) ** -self.arguments.skew for i in range(len(self.group_ids))],
                )[0]
                senders = [device for device in self.devices if device.is_available]
                if generator.random() < 0.9:
                    senders = [
                        device for device in senders if group_id in device.group_ids
                    ] or senders
                random.Random(group_id).shuffle(senders)
                if not senders:
                    continue
                device = generator.choices(senders, [(i + 1) ** -0.6 for i in range(len(senders))])[
                    0
                ]
                send = self.create_send(generator, device, group_id)
                if generator.random() < self.arguments.file_ratio:
                    send["file"] = generator.randbytes(generator.choice((1, 3000, 70_000, 600_000)))
                    send["file_hash"] = hash_bytes(send["file"])
                executor.submit(self.submit_send, device, send)

    def submit_send(self, device, send):
        if device.store["index"] != send["store"]:
            return
        try:
            if "file" in send:
                body, caption = send["body"], send["body"]["text"].encode()
                query = (
                    f"name=f.bin&keep_metadata=true&text_size={len(caption)}"
                    f"&idempotency_key={send['marker']}"
                )
                query += f"&urgent={json.dumps(body['urgent'])}" + (
                    f"&parent={body['parent']}" if body["parent"] else ""
                )
                with device.open_response(
                    "POST", f"/v1/groups/{send['group_id']}/files?{query}", caption + send["file"]
                ) as r:
                    response = json.loads(r.read())
            else:
                response = device.request_json(
                    "POST", f"/v1/groups/{send['group_id']}/messages", send["body"]
                )
            send.setdefault("operation_ids", []).append(response["operation_id"])
            send.setdefault("accepted_time", now())
        except HttpError as error:
            if error.status not in (401, 503):
                send["refusal"] = [error.status, error.body.decode()[:200]]
                if "operation_ids" not in send:
                    return
        except (ContractError, ValueError):
            send["was_unknown"] = True
        self.pending_sends[send["marker"]] = (device, send)

    def poll_operations(self, device):
        """Each device has its own thread, so that a paused one delays no other's save times."""
        while not self.is_finished:
            time.sleep(0.2)
            sends = []
            for marker, (sender, send) in self.pending_sends.copy().items():
                if sender is not device:
                    continue
                if device.store["index"] != send["store"] or device.is_lost:
                    self.pending_sends.pop(marker, None)
                elif device.is_available and now() > send.get("next_poll", 0):
                    sends.append(send)
            if len(sends) > MAX_POLL_COUNT:
                self.record_save_times(device, sends)
            for send in sorted(sends, key=lambda send: send.get("next_poll", 0))[:MAX_POLL_COUNT]:
                send["next_poll"] = now() + min(1, (now() - send["time"]) / 5)
                self.poll_operation(device, send)

    def record_save_times(self, device, sends):
        """Bound the save times of many `sends` with one request per group."""
        sends = [send for send in sends if "operation_ids" in send and "save_time" not in send]
        for group_id in {send["group_id"] for send in sends}:
            with suppress(ContractError, ValueError):
                page = device.request_json("GET", f"/v1/groups/{group_id}/operations")
                unsaved_ids = {operation["operation_id"] for operation in page["operations"]}
                for send in (send for send in sends if send["group_id"] == group_id):
                    if send["operation_ids"][0] in unsaved_ids:
                        send["last_unsaved_time"] = now()
                    elif len(unsaved_ids) < MAX_LIST_LENGTH:
                        send["save_time"] = now()

    def poll_operation(self, device, send):
        if "operation_ids" not in send:
            del self.pending_sends[send["marker"]]
            return self.submit_send(device, send)
        try:
            operation = device.get_operation(send["operation_ids"][0])
        except HttpError as error:
            if error.status != 404:
                return
            operation = {"state": "absent", "event_id": None, "relays": [], "error": None}
        except (ContractError, ValueError):
            return
        if device.store["index"] != send["store"]:
            return
        state = [
            operation["state"],
            operation["event_id"],
            sorted(operation["relays"]),
            operation["error"],
        ]
        if operation["state"] in ("queued", "sealed"):
            send["last_unsaved_time"] = now()
        if not send["states"] or send["states"][-1][1:] != state:
            save_time = send.get("save_time") if operation["state"] == "saved" else None
            send["states"].append([save_time or now(), *state])
        if operation["state"] in ("saved", "failed", "absent"):
            if operation["state"] == "failed":
                send["failed_text_hash"] = hash_bytes((operation["text"] or "").encode())
                send["next_poll"] = now() + 3  # It is queued again if the exclusion is void.
                return
            if operation["state"] == "saved" and send["marker"].endswith("7"):
                self.submit_send(device, send)  # Repeats the idempotency key.
            self.pending_sends.pop(send["marker"], None)

    # Requests other than single sends

    def perform_actions(self, purpose, actions, interval_s):
        generator = self.create_random(purpose)
        while actions and self.is_running():
            time.sleep(generator.expovariate(1 / interval_s))
            action = generator.choice(actions)
            for _ in range(12):
                actor, group_id = (
                    generator.choice(self.devices),
                    generator.choice(self.group_ids[:8]),
                )
                if actor.is_available and self.is_running():
                    with suppress(ContractError, json.JSONDecodeError):
                        if self.perform_action(generator, action, actor, group_id) is not False:
                            break

    def perform_action(self, generator, action, actor, group_id):
        """Return False if `actor` cannot perform `action`."""
        user, base = actor.user, f"/v1/groups/{group_id}"
        identity = actor.get_identity()
        if not identity["user_id"]:
            return False
        if action in (*LOCAL_ACTIONS.split(), "storm"):
            return self.perform_local_action(generator, action, actor, group_id)
        if identity["is_revoked"]:
            return False
        if action == "revive":
            devices = actor.request_json("GET", "/v1/devices")["devices"]
            kept_ids = [d["device_id"] for d in devices if d["device_id"] != actor.device_id]
            if user["index"] == 0 or all(d["is_live"] for d in devices):
                return False
            body = {"recovery_key": user["recovery_key"], "kept_device_ids": kept_ids}
            self.call_api(
                actor, "reset", "POST", "/v1/devices/reset", body, kept=kept_ids, target_device=None
            )
            return user["contacts"].append(actor.get_identity()["contact"])
        if action in ("link", "recover", "revoke", "reset"):
            if user["index"] == 0 or (
                action in ("link", "recover") and len(self.devices) >= self.arguments.max_devices
            ):
                return False
            devices = actor.request_json("GET", "/v1/devices")["devices"]
            sibling_ids = [
                d["device_id"]
                for d in devices
                if d["is_live"] and d["device_id"] != actor.device_id
            ]
            if action == "link":
                return self.link_device(actor)
            if action == "recover":
                device = self.create_device(user, recovery_key=user["recovery_key"])
                call = {"action": "recover", "store": device.store["index"], "status": 200}
                return self.record["calls"].append(call | {"time": now(), "end": now()})
            if not sibling_ids:
                return False
            target = generator.choice(sibling_ids)
            if action == "revoke":
                self.call_api(
                    actor, action, "DELETE", f"/v1/devices/{target}", target_device=target
                )
            else:
                body = {
                    "recovery_key": user["recovery_key"],
                    "kept_device_ids": [i for i in sibling_ids if i != target],
                }
                self.call_api(
                    actor,
                    action,
                    "POST",
                    "/v1/devices/reset",
                    body,
                    kept=body["kept_device_ids"],
                    target_device=target,
                )
            return user["contacts"].append(actor.get_identity()["contact"])
        if action == "everywhere":
            target = generator.choice(
                [other["id"] for other in self.users[1:] if other is not user]
            )
            start = now()
            response = self.call_api(actor, action, "DELETE", f"/v1/users/{target}/memberships")
            call = {
                "action": "remove",
                "store": actor.store["index"],
                "time": start,
                "end": now(),
                "target": target,
            }
            group_ids = response["group_ids"] if response else self.group_ids
            return self.record["calls"].extend(
                call | {"group_id": i, "status": response and 200} for i in group_ids
            )
        if action in ("create", "direct"):
            others = generator.sample(
                [other for other in self.users if other is not user], 1 if action == "direct" else 3
            )
            return self.create_group(actor, others, action == "direct")
        group = actor.get_group(group_id)
        roles = {member["user_id"]: member["role"] for member in group["members"]}
        if group["membership"] != "member" or group["direct"]:
            return False
        if action == "leave":
            if user["index"] == 0 or len(roles) < 4:
                return False
            body = {"recovery_key": user["recovery_key"]} if generator.random() < 0.3 else {}
            if [i for i, role in roles.items() if role == "admin"] == [user["id"]]:
                body["successor"] = generator.choice([i for i in roles if i != user["id"]])
            return self.call_api(
                actor,
                action,
                "DELETE",
                f"{base}/members/{user['id']}",
                body,
                group_id=group_id,
                target=user["id"],
            )
        if roles.get(user["id"]) != "admin":
            return False
        if action == "close":
            if group_id in self.group_ids[:2]:
                return False
            return self.call_api(actor, action, "POST", f"{base}/close", {}, group_id=group_id)
        if action == "cancel_add":
            user_ids = [c["user_id"] for c in group["queued_changes"] if c["role"]]
            if not user_ids:
                return False
            path = f"{base}/queued-changes/{user_ids[0]}"
            return self.call_api(
                actor, action, "DELETE", path, group_id=group_id, target=user_ids[0]
            )
        others = [i for i in roles if i not in (user["id"], self.users[0]["id"])]
        candidates = {
            "add": [other["id"] for other in self.users if other["id"] not in roles],
            "remove": others if len(roles) > 3 else [],
            "promote": [i for i in others if roles[i] == "member"],
            "demote": [i for i in [*others, user["id"]] if roles[i] == "admin"],
            "readmit": [dropped["user_id"] for dropped in group["dropped_users"]],
            "remove_dropped": [dropped["user_id"] for dropped in group["dropped_users"]],
            "rename": [None],
        }["add" if action == "outdated" else action]
        if not candidates:
            return False
        target = generator.choice(candidates)
        details = {"group_id": group_id, "target": target}
        if action in ("add", "outdated"):
            contacts = self.users[self.record["user_ids"].index(target)]["contacts"]
            contact = contacts[-1] if action == "add" else generator.choice(contacts)
            self.call_api(
                actor,
                "add",
                "POST",
                f"{base}/members",
                {"contacts": [contact]},
                is_outdated=contact != contacts[-1],
                **details,
            )
        elif action in ("remove", "remove_dropped"):
            self.call_api(actor, "remove", "DELETE", f"{base}/members/{target}", **details)
        elif action == "readmit":
            self.call_api(
                actor, action, "POST", f"{base}/readmit", {"user_ids": [target]}, **details
            )
        elif action == "rename":
            self.call_api(
                actor,
                action,
                "PUT",
                f"{base}/name",
                {"name": f"n{generator.randrange(9999)}"},
                **details,
            )
        else:
            self.set_role(actor, group_id, target, "admin" if action == "promote" else "member")

    def perform_local_action(self, generator, action, actor, group_id):
        store, recent, base = (
            actor.store,
            actor.recent_messages.get(group_id, []),
            f"/v1/groups/{group_id}",
        )
        if action == "transfer":
            target = generator.choice([device for device in self.devices if device.is_available])
            entries = store["feed"][: -generator.choice((20, 200, 100_000))]
            after = entries[-1]["sequence"] if entries else 0
            call = {
                "action": "export",
                "store": store["index"],
                "time": now(),
                "status": None,
                "target_device": target.device_id,
            }
            self.record["calls"].append(call)
            with actor.open_response(
                "POST", "/v1/export", json.dumps({"after": after}).encode()
            ) as response:
                lines = response.read().splitlines()
            generator.shuffle(lines)
            call |= {"end": now(), "import_store": target.store["index"], "line_count": len(lines)}
            call |= {"response": target.import_lines(lines), "status": 200}
        elif not recent:
            return False
        elif action in ("read", "dismiss"):
            event_ids = [
                m["event_id"]
                for m in recent[-60:]
                if (action == "read" or m["urgent"]) and generator.random() < 0.6
            ]
            path = f"{base}/read" if action == "read" else "/v1/urgent/dismiss"
            is_done = (
                self.call_api(actor, action, "POST", path, {"event_ids": event_ids}) is not None
            )
            store["read_ids" if action == "read" else "dismissed_ids"].append([is_done, event_ids])
        elif action == "download":
            files = [message for message in recent if message["attachment"]]
            return files and self.download_file(actor, group_id, generator.choice(files), 0.5)
        elif action == "delete_files":
            self.call_api(actor, action, "DELETE", f"{base}/files", group_id=group_id)
        elif action == "batch":
            sends = [
                self.create_send(generator, actor, group_id)
                for _ in range(generator.choice((5, 30, 150)))
            ]
            for send in sends:
                send["was_unknown"] = True
            with suppress(ContractError):
                response = actor.request_json(
                    "POST", f"{base}/messages/batch", {"messages": [send["body"] for send in sends]}
                )
                for send, operation_id in zip(sends, response["operation_ids"], strict=True):
                    send |= {"operation_ids": [operation_id], "accepted_time": now()}
            self.pending_sends.update({send["marker"]: (actor, send) for send in sends})
        elif action == "storm":
            sends = [
                self.create_send(generator, actor, group_id)
                for _ in range(self.arguments.storm_size)
            ]
            for send in sends:
                send["was_unknown"] = True
            body = {"messages": [send["body"] for send in sends]}
            response = actor.request_json("POST", f"{base}/messages/batch", body)
            for send, operation_id in zip(sends, response["operation_ids"], strict=False):
                send |= {"operation_ids": [operation_id], "accepted_time": now()}
            self.pending_sends.update({send["marker"]: (actor, send) for send in sends[::-100]})
        elif action == "cancel":
            queued = [
                s
                for d, s in list(self.pending_sends.values())
                if d is actor and s["states"] and s["states"][-1][1] == "queued"
            ]
            if not queued:
                return False
            send = generator.choice(queued)
            send["cancellation"] = "unknown"
            if (
                self.call_api(actor, action, "DELETE", f"/v1/operations/{send['operation_ids'][0]}")
                is not None
            ):
                send["cancellation"] = "done"

    def download_file(self, device, group_id, message, timeout_s):
        download = {
            "store": device.store["index"],
            "marker": message["marker"],
            "timeout_s": timeout_s,
            "hash": None,
        }
        deadline = now() + timeout_s
        while now() < deadline and not download["hash"]:
            try:
                with device.open_response(
                    "GET", f"/v1/groups/{group_id}/messages/{message['event_id']}/attachment"
                ) as response:
                    content = response.read()
                    download["hash"] = (
                        hash_bytes(content) if response.status == 200 else time.sleep(0.1)
                    )
                    download["progress"] = None if download["hash"] else content.decode()
            except HttpError as error:
                download["progress"] = str(error)[-200:]
                break
        self.record["downloads"].append(download)

    # Faults

    @contextmanager
    def record_fault(self, kind, *nodes, **details):
        fault = {
            "kind": kind,
            "nodes": [node.name for node in nodes],
            "start": now(),
            "end": 1e18,
            **details,
        }
        self.record["faults"].append(fault)
        yield fault
        fault["end"] = now()

    def sleep_during_run(self, duration_s):
        time.sleep(max(0.0, min(duration_s, self.end_time - now())))

    def check_process(self, node, cause):
        if not node.process.is_running():
            log_path = (
                self.environment.root / f"{node.name}.log"
                if node.name[0] == "r"
                else node.data_directory.with_suffix(".log")
            )
            self.record["exits"].append(
                {
                    "node": node.name,
                    "cause": cause,
                    "time": now(),
                    "log": log_path.read_text()[-600:],
                }
            )
            node.restart() if node.name[0] == "r" else self.start_device(node)

    def inject_device_faults(self, thread_index):
        generator, kinds = (
            self.create_random(f"device faults {thread_index}"),
            self.arguments.device_faults.split(),
        )
        while kinds and self.is_running():
            time.sleep(generator.uniform(0.1, 1.0))
            device = generator.choice(self.devices)
            if device.is_available and device.lock.acquire(blocking=False):
                self.check_process(device, "no fault")
                self.inject_device_fault(
                    generator,
                    generator.choice(kinds),
                    device,
                    generator.choice((0.3, 2, 5, 12, 25)),
                )
                device.lock.release()

    def inject_device_fault(self, generator, kind, device, duration_s):
        backup_directory = self.environment.root / f"backup-{device.name}-{now()}"
        if kind == "restore_drafts":
            with self.record_fault("device-offline", device):
                device.is_available = False
                device.process.kill()
                self.start_device(device, offline=True)
                self.sleep_during_run(5)
                response = self.call_api(
                    device, "backup", "POST", "/v1/backup", {"directory": str(backup_directory)}
                )
                device.is_available = False
                device.process.kill()
                self.start_device(device)
            if response is None:
                return
            self.sleep_during_run(duration_s / 3)
        if kind == "restore":
            if (
                self.call_api(
                    device, "backup", "POST", "/v1/backup", {"directory": str(backup_directory)}
                )
                is None
            ):
                return
            self.sleep_during_run(duration_s)
        with self.record_fault(f"device-{kind}", device) as fault:
            if kind in ("cut", "cut_in", "cut_out"):
                heal = self.network.block_packets(
                    [(device, None)] * (kind != "cut_in") + [(None, device)] * (kind != "cut_out")
                )
                self.sleep_during_run(duration_s)
                return heal()
            if kind == "slow":
                device.host.set_rate(generator.choice((60, 250, 1000)))
                self.sleep_during_run(duration_s)
                return device.host.set_rate(None)
            if kind == "full":
                return self.fill_device_disk(device, duration_s, fault)
            if kind == "flap":
                end_time = now() + duration_s
                while self.is_running() and now() < end_time:
                    heal = self.network.block_packets([(device, None), (None, device)])
                    time.sleep(generator.uniform(0.2, 4))
                    heal()
                    time.sleep(generator.uniform(0.05, 1))
                return
            device.is_available = False
            if kind == "pause":
                device.process.send_signal(signal.SIGSTOP)
                self.sleep_during_run(duration_s)
                device.process.send_signal(signal.SIGCONT)
                device.is_available = True
                return
            device.stop() if kind == "term" else device.process.kill()
            if kind in ("kill", "term"):
                self.sleep_during_run(duration_s)
            elif kind == "offline":
                self.start_device(device, offline=True)
                self.sleep_during_run(duration_s)
                device.is_available = False
                device.process.kill()
            elif kind == "kill_loop":
                self.sleep_during_run(duration_s)
                self.kill_repeatedly(generator, device, offline=False)
            elif kind == "cascade":
                self.sleep_during_run(duration_s)
                self.interrupt_cascade(generator, device)
            else:
                if kind == "rollback":
                    shutil.copytree(device.data_directory, backup_directory)
                    self.start_device(device)
                    self.sleep_during_run(duration_s)
                    device.is_available = False
                    device.process.kill()
                    clear_directory(device.data_directory)
                    shutil.copytree(backup_directory, device.data_directory, dirs_exist_ok=True)
                else:
                    clear_directory(device.data_directory)
                    command = ["restore", "--data-dir", device.data_directory, backup_directory]
                    recovery_key = device.user["recovery_key"]
                    run_command(self.environment.binary, *command, stdin_text=recovery_key + "\n")
                shutil.rmtree(backup_directory)
                device.store["end"] = now()
                time.sleep(0.2)
                self.begin_store(device, kind)
            self.start_device(device)

    def kill_repeatedly(self, generator, device, offline):
        for _ in range(8):
            self.start_device(device, offline)
            device.is_available = False
            self.record["cascades"].append(device.get_status() | {"store": device.store["index"]})
            time.sleep(generator.uniform(0, 0.12))
            device.process.kill()

    def interrupt_cascade(self, generator, device):
        """Import another device's export without its control events, then those, and kill
        `device`.
        """
        sources = [d for d in self.devices if d.is_available and d.group_ids & device.group_ids]
        if not sources:
            return
        source, lines = generator.choice(sources), []
        call = {"action": "export", "store": source.store["index"], "time": now(), "status": None}
        self.record["calls"].append(call)
        with suppress(ContractError):
            lines = source.export_lines()
        generator.shuffle(lines)
        is_control = [
            base64.b64decode(json.loads(line)["envelope"][:48])[33] == 0 for line in lines
        ]
        self.start_device(device, offline=True)
        device.is_available = False
        device.import_lines(
            [line for line, flag in zip(lines, is_control, strict=False) if not flag]
        )
        self.record["cascades"].append(device.get_status() | {"store": device.store["index"]})

        def import_control_events():
            with suppress(ContractError, ValueError):
                device.import_lines(
                    [line for line, flag in zip(lines, is_control, strict=False) if flag]
                )

        thread = self.start_thread(import_control_events)
        time.sleep(generator.uniform(0.02, 0.4))
        device.process.kill()
        thread.join()
        self.kill_repeatedly(generator, device, offline=generator.random() < 0.5)

    def fill_device_disk(self, device, duration_s, fault):
        """Shrink the tmpfs of the running `device` to its used size for `duration_s`."""
        directory = device.data_directory

        def try_shrink():
            # The remount fails if the store has grown since its size was read.
            with suppress(ContractError):
                size = shutil.disk_usage(directory).used
                run_command("mount", "-o", f"remount,size={size}", directory)
                return True

        wait_until(try_shrink, f"the disk of {device.name} is full")
        self.sleep_during_run(duration_s)
        with suppress(ContractError):
            fault["is_storage_full"] = device.get_status()["is_storage_full"]
        run_command("mount", "-o", f"remount,size={DEVICE_DISK_SIZE}", directory)
        self.check_process(device, "full disk")

    def inject_relay_faults(self, kinds):
        generator = self.create_random(f"relay faults {kinds}")
        generator.shuffle(kinds)
        for kind in itertools.cycle(kinds):
            self.sleep_during_run(generator.uniform(1, 6))
            if not self.is_running():
                return
            for relay in self.network.relays * (not self.arguments.concurrent_faults):
                self.check_process(relay, "no fault")
            self.inject_relay_fault(
                generator, kind, generator.choice((2, 6, 14, self.arguments.max_fault_seconds))
            )
            if self.arguments.concurrent_faults and kind != "wipe":
                continue
            try:
                self.network.wait_until_ready(40)
            except ContractError:
                self.record["exits"].append(
                    {
                        "node": "relays",
                        "cause": f"not ready 40 s after {kind}",
                        "time": now(),
                        "log": "",
                    }
                )

    def inject_relay_fault(self, generator, kind, duration_s):
        if kind == "replace":
            return self.replace_relay(generator.choice(self.network.relays))
        if kind == "lan_island":
            with self.record_fault("island", *self.lan_devices):
                pairs = [(a, b) for a in self.lan_devices for b in self.network.relays]
                heal = self.network.block_packets(pairs + [(b, a) for a, b in pairs])
                self.sleep_during_run(duration_s + 10)
                return heal()
        relays = generator.sample(self.network.relays, len(self.network.relays))
        targets = {
            "kill_all": relays,
            "full_all": relays,
            "overload": relays,
            "kill_two": relays[:2],
        }.get(kind, relays[:1])
        relay = targets[0]
        with self.record_fault(f"relay-{kind}", *targets) as fault:
            if kind in ("partition", "one_way", "isolate", "cut_links"):
                split = generator.randint(1, len(relays) // 2) if kind == "partition" else 1
                devices = generator.sample(self.devices, len(self.devices))
                half = len(devices) // 2
                left, right = relays[:split] + devices[:half], relays[split:] + devices[half:]
                if kind == "partition":
                    pairs = [(a, b) for a in left for b in right if "r" in (a.name[0], b.name[0])]
                    pairs += [(b, a) for a, b in pairs]
                    fault["sides"] = [[node.name for node in side] for side in (left, right)]
                elif kind == "one_way":
                    pairs = [generator.choice(((relay, None), (None, relay)))]
                else:
                    peers = relays[1:3] if kind == "cut_links" else relays[1:]
                    pairs = [pair for peer in peers for pair in ((relay, peer), (peer, relay))]
                heal = self.network.block_packets(pairs)
                self.sleep_during_run(duration_s)
                return heal()
            if kind == "slow":
                relay.host.set_rate(300)
                self.sleep_during_run(duration_s)
                return relay.host.set_rate(None)
            if kind == "pause":
                relay.process.send_signal(signal.SIGSTOP)
                self.sleep_during_run(duration_s)
                return relay.process.send_signal(signal.SIGCONT)
            if kind == "term":
                relay.process.send_signal(signal.SIGTERM)
                relay.process.wait_for_exit(6)
            for target in targets:
                if kind in ("full", "full_all"):
                    target.restart(max_stored_bytes=1)
                elif kind == "overload":
                    target.restart(publish_events_per_second=3)
                else:
                    target.process.kill()
            if kind == "wipe":
                clear_directory(relay.data_directory)
            if kind == "delete_index":
                shutil.rmtree(relay.data_directory / "index")
            if kind == "corrupt":
                corrupt_log(generator, relay.data_directory / "log")
            if kind in ("corrupt", "delete_index"):
                return relay.restart()
            if kind == "rollback":
                snapshot = shutil.copytree(
                    relay.data_directory, self.environment.root / f"snapshot-{now()}"
                )
                relay.restart()
            self.sleep_during_run(duration_s)
            if kind == "rollback":
                relay.process.kill()
                shutil.rmtree(relay.data_directory)
                shutil.move(snapshot, relay.data_directory)
            for target in targets:
                target.restart()

    def replace_relay(self, old_relay):
        """Add a relay and retire another one, by the steps of docs/operations.md."""
        network = self.network

        def is_drained():
            output = run_command(
                self.environment.binary, "cluster", "status", "--data-dir", network.directory
            )
            return " 0 under-replicated" in next(
                line for line in output.splitlines() if old_relay.host.address in line
            )

        with self.record_fault("relay-replace", old_relay):
            network.add_relay()
            network.wait_until_ready()
            network.change_directory("drain-relay", f"{old_relay.host.address}:7400")
            network.wait_until_ready()
            wait_until(lambda: network.is_ready() and is_drained(), "the relay is drained", 60, 0.3)
            network.change_directory("remove-relay", f"{old_relay.host.address}:7400")
            network.relays.remove(old_relay)
            old_relay.process.kill()

    # Phases

    def sample_cpu_usage(self):
        """Record the busy fraction of this process's cores once per second."""
        names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        previous_idle, previous_total = 0, 0
        while not self.is_finished:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ticks = [[int(value) for value in row[1:9]] for row in rows if row[0] in names]
            idle, total = sum(row[3] + row[4] for row in ticks), sum(map(sum, ticks))
            if previous_total:
                usage = 1 - (idle - previous_idle) / (total - previous_total)
                self.record["cpu_usage"].append([now(), usage])
            previous_idle, previous_total = idle, total
            time.sleep(1)

    def start_workload(self):
        self.record["start"] = now()
        self.end_time = now() + self.arguments.seconds
        self.start_thread(self.sample_cpu_usage)
        threads = [
            self.start_thread(self.send_messages),
            self.start_thread(self.inject_relay_faults, self.arguments.relay_faults.split()),
        ]
        threads.append(
            self.start_thread(self.inject_relay_faults, self.arguments.concurrent_faults.split())
        )
        threads += [
            self.start_thread(self.inject_device_faults, i)
            for i in range(self.arguments.device_fault_threads)
        ]
        threads += [
            self.start_thread(self.expire_messages) for _ in range(self.arguments.retention)
        ]
        for index in range(3):
            actions, interval_s = self.arguments.actions.split(), 3 * self.arguments.action_interval
            threads.append(
                self.start_thread(self.perform_actions, f"actions {index}", actions, interval_s)
            )
        for index in range(2):
            threads.append(
                self.start_thread(
                    self.perform_actions,
                    f"local {index}",
                    self.arguments.local_actions.split(),
                    1.5,
                )
            )
        return threads

    def run(self):
        self.start_network()
        for thread in self.start_workload():
            thread.join()
        self.record["heal"] = now()
        online = [device for device in self.devices if not device.is_lost and not device.is_witness]
        for node in online + self.network.relays:
            self.check_process(node, "no fault")
        time.sleep(max(0, self.arguments.settle - IDLE_INTERVAL_S))
        self.measure_idle_traffic(online)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.take_snapshot, online))
        if self.arguments.probes:
            self.run_probes(online)
        self.is_finished = True
        if self.arguments.keep:
            self.keep_stores(online)
        for device in online:
            device.process.kill()
        survivors = self.create_random("survivors").sample(
            self.network.relays, self.arguments.survivors or len(self.network.relays)
        )
        self.record["survivors"] = (
            [relay.config_path.parent.name for relay in survivors]
            if self.arguments.survivors
            else None
        )
        self.record["survivor_names"] = [relay.name for relay in survivors]
        for relay in set(self.network.relays) - set(survivors):
            relay.process.kill()
        self.start_device(self.witness)
        time.sleep((14 if self.arguments.survivors else 8) + 60 * self.arguments.max_round_trip)
        self.take_snapshot(self.witness)
        for send in self.record["sends"]:
            send.pop("body"), send.pop("file", None)

    def measure_idle_traffic(self, devices):
        def read_counters(device):
            connectivity = device.request_json("GET", "/v1/connectivity")
            byte_count = connectivity["received_bytes"] + connectivity["sent_bytes"]
            return {
                "time": now(),
                "byte_count": byte_count,
                "entry_count": len(device.store["feed"]),
            }

        for device in devices:
            device.store["idle"] = [read_counters(device)]
        time.sleep(IDLE_INTERVAL_S)
        for device in devices:
            device.store["idle"].append(read_counters(device))

    def run_probes(self, devices):
        """Send one message from each device to each of its groups, and take new snapshots.

        A send starts rounds and rotations that can repair a stuck device, so the record keeps its
        state from before the probes as `before_probes`.
        """
        sends = [
            {key: value for key, value in send.items() if key not in ("body", "file")}
            for send in self.record["sends"]
        ]
        self.record["before_probes"] = json.loads(json.dumps(self.record | {"sends": sends}))
        generator = self.create_random("probes")
        for device in devices:
            for group_id in device.store["snapshot"]["groups"]:
                send = self.create_send(generator, device, group_id)
                send["is_probe"] = True
                self.submit_send(device, send)
        time.sleep(PROBE_WAIT_S)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.take_snapshot, devices))

    def keep_stores(self, devices):
        for node in devices + self.network.relays:
            node.process.send_signal(signal.SIGSTOP)
        shutil.rmtree(self.arguments.keep, ignore_errors=True)
        shutil.copytree(
            self.environment.root,
            self.arguments.keep,
            ignore=shutil.ignore_patterns("reserve", "index"),
        )
        for relay in self.network.relays:
            relay.process.send_signal(signal.SIGCONT)

    def take_snapshot(self, device):
        snapshot = {
            "time": now(),
            "groups": {},
            "identity": device.get_identity(),
            "devices": [],
            "urgent": {"messages": []},
        }
        if snapshot["identity"]["user_id"]:
            snapshot["devices"] = device.request_json("GET", "/v1/devices")["devices"]
            snapshot["urgent"] = device.request_json("GET", "/v1/urgent")
        snapshot["urgent"] = [message["event_id"] for message in snapshot["urgent"]["messages"]]
        files = []
        for group_id in device.get_group_names():
            group = snapshot["groups"][group_id] = device.get_group(group_id)
            group["members"] = {member["user_id"]: member["role"] for member in group["members"]}
            group["messages"] = [
                summarize_message(message) for message in device.get_messages(group_id)
            ]
            group["operations"] = [
                o | {"text": (o["text"] or "")[:12]}
                for o in device.request_json("GET", f"/v1/groups/{group_id}/operations")[
                    "operations"
                ]
            ]
            group["receipts"] = {
                m["event_id"]: device.request_json(
                    "GET", f"/v1/groups/{group_id}/messages/{m['event_id']}/receipts"
                )["recipients"]
                for m in [m for m in group["messages"] if m["recipient_count"] is not None][
                    -20 if group["direct"] else 0 :
                ]
            }
            group["descending_ids"], cursor = [], ""
            while cursor is not None:
                page = device.request_json(
                    "GET", f"/v1/groups/{group_id}/messages?order=descending&limit=137{cursor}"
                )
                group["descending_ids"] += [message["event_id"] for message in page["messages"]]
                cursor = page["next_cursor"] and f"&cursor={page['next_cursor']}"
            files += [
                (group_id, m)
                for m in group["messages"]
                if m["attachment"] and group["membership"] == "member"
            ]
        snapshot["status"] = device.get_status()
        snapshot["feed"] = [[e["sequence"], e["event_id"], e["change"]] for e in device.get_feed()]
        snapshot["missing"] = device.request_json("GET", "/v1/held")["missing"]
        snapshot["connectivity"] = device.request_json("GET", "/v1/connectivity")
        device.store["snapshot"] = snapshot
        deadline = now() + (0 if device.is_witness and self.arguments.survivors else 15)
        for group_id, message in random.Random(device.name).sample(
            files, len(files) if device.is_witness else min(6, len(files))
        ):
            if now() < deadline:
                self.download_file(device, group_id, message, 10)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    defaults = {
        "seed": 1,
        "seconds": 80,
        "rate": 40,
        "users": 12,
        "groups": 5,
        "relays": 5,
        "admins": 3,
        "max_devices": 34,
    }
    defaults |= {
        "settle": 25,
        "survivors": 0,
        "device_fault_threads": 4,
        "action_interval": 1.0,
        "file_ratio": 0.015,
        "skew": 1.0,
        "actions": ACTIONS,
    }
    defaults |= {
        "local_actions": LOCAL_ACTIONS,
        "device_faults": DEVICE_FAULTS,
        "relay_faults": RELAY_FAULTS,
    }
    defaults |= {
        "max_fault_seconds": 14,
        "concurrent_faults": "",
    }  # Only partition, one_way, isolate and cut_links may be concurrent.
    defaults |= {"lan_ratio": 0.0, "lan_degree": 2, "low_power_ratio": 0.0, "clock_skew": 0}
    defaults |= {"retention": 0, "storm_size": 3000, "probes": 1}
    defaults |= {"text_scale": 1, "urgent_ratio": 0.04, "max_round_trip": 0.0}
    for name, value in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(value), default=value)
    parser.add_argument(
        "--keep", type=Path, help="copy the final stores and logs into this directory"
    )
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    with open_environment() as run_environment:
        recorder = Recorder(run_environment, parsed_arguments)
        recorder.run()
        parsed_arguments.output.write_text(json.dumps(recorder.record))
        print(*recorder.record["errors"], sep="\n")
