"""Bursts of membership changes on a slow link: `batches.py seed=1 seconds=200 [kills=0.5]`."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from topology import Topology, get_option

from support.client import ContractError, HttpError, wait_until
from support.common import measure_wait
from support.sync import list_texts, run_scenario

INFINITY = float("inf")


def run_trial(generator, admin, witness, users, identities) -> bool:
    initial_users = generator.sample(users, len(users) * 2 // 3)
    group_id = admin.create_group("group", [witness, *initial_users])
    admin.wait_until_saved(admin.send_message(group_id, "setup"), 60)
    wait_until(lambda: "setup" in list_texts(witness, group_id), "the witness has joined", 30)
    path, sends, is_active = f"/v1/groups/{group_id}", {}, [True]
    has_kill = generator.random() < float(get_option("kills", "0.5"))
    origin = time.monotonic()

    def call_route(method, route, body=None, is_retried=True):
        """Return the status, and retry while the admin is down."""
        for attempt in range(300):
            try:
                admin.request_json(method, path + route, body)
                return 200, attempt
            except HttpError as error:
                if error.status == 403:
                    print(f"  {error.body.decode()}")
                if error.status != 401:
                    return error.status, attempt
            except ContractError:
                if not is_retried:
                    return 0, attempt
                time.sleep(0.1)
        raise ContractError(f"{method} {route} failed 300 times")

    def change_user(user, seed):
        """Return the expected membership, the intervals without it, and the calls."""
        choices, identity = random.Random(seed), identities[user.name]
        is_member, calls = user in initial_users, []
        absences = [] if is_member else [[-INFINITY, INFINITY]]
        for _ in range(choices.randint(1, 4)):
            time.sleep(choices.uniform(0, 0.5))
            start_time = time.monotonic()
            if is_member:
                action = "remove"
                route = f"/members/{identity['user_id']}"
                status, attempt = call_route("DELETE", route, is_retried=choices.random() < 0.4)
                if not status:  # The outcome is unknown, and the caller reverses its decision.
                    action = "interrupted remove+add"
                    body = {"contacts": [identity["contact"]]}
                    status, attempt = call_route("POST", "/members", body)
                    if status == 403:  # A visible refusal, which the documentation says to repeat.
                        status, attempt = call_route("POST", "/members", body)
                    calls.append(
                        (
                            action,
                            status,
                            attempt,
                            round(start_time - origin, 2),
                            round(time.monotonic() - origin, 2),
                        )
                    )
                    return True, absences, calls
                is_member = not (status == 200 or (status == 404 and attempt))
            else:
                action, absences[-1][1] = "add", start_time
                with ThreadPoolExecutor(1) as executor:
                    body = {"contacts": [identity["contact"]]}
                    addition = executor.submit(call_route, "POST", "/members", body)
                    is_cancelled = False
                    if not has_kill and choices.random() < 0.4:
                        time.sleep(choices.uniform(0.05, 0.8))
                        route = f"/queued-changes/{identity['user_id']}"
                        is_cancelled = call_route("DELETE", route)[0] == 200
                        action += f"+cancel({is_cancelled})"
                    status, attempt = addition.result()
                is_member = status == 200 and not is_cancelled
                if is_cancelled:
                    absences[-1][1] = INFINITY
            if not is_member and (not absences or absences[-1][1] != INFINITY):
                absences.append([time.monotonic(), INFINITY])
            calls.append(
                (
                    action,
                    status,
                    attempt,
                    round(start_time - origin, 2),
                    round(time.monotonic() - origin, 2),
                )
            )
        return is_member, absences, calls

    def send_messages():
        while is_active[0]:
            text, start_time = f"{time.monotonic() - origin:.3f}", time.monotonic()
            if call_route("POST", "/messages", {"text": text, "idempotency_key": text})[0] == 200:
                sends[text] = (start_time, time.monotonic())
            time.sleep(random.uniform(0.2, 3))

    sender = threading.Thread(target=send_messages)
    sender.start()
    with ThreadPoolExecutor(len(users)) as executor:
        futures = [executor.submit(change_user, user, generator.random()) for user in users]
        for _ in range(generator.randint(1, 2) * has_kill):
            time.sleep(generator.uniform(0.3, 2))
            admin.process.kill()
            admin.start()
        if generator.random() < 0.3:
            time.sleep(generator.uniform(0, 1))
            admin.link.is_dropping = True
            time.sleep(generator.choice([2, 7, 12]))
            admin.link.is_dropping = False
        results = [future.result() for future in futures]
    is_active[0] = False
    sender.join()

    def get_queued_changes():
        return admin.request_json("GET", path)["queued_changes"]

    measure_wait(lambda: all(change["error"] for change in get_queued_changes()), 30)
    start_time = time.monotonic()
    admin.wait_until_saved(admin.send_message(group_id, "final"), 60)
    sends["final"] = (start_time, time.monotonic())
    wait_until(lambda: set(sends) <= set(list_texts(witness, group_id)), "the witness has all", 30)
    failed_changes = {change["user_id"]: change["error"] for change in get_queued_changes()}
    members, lines, violations = witness.get_member_roles(group_id), admin.export_lines(), []
    lines = [line for line in lines if group_id.encode() in line] or lines
    for user, (is_member, absences, calls) in zip(users, results, strict=True):
        user_id = identities[user.name]["user_id"]
        is_delivered = (
            not is_member
            or user_id not in members
            or (measure_wait(lambda: "final" in list_texts(user, group_id), 15) is not None)
        )
        user.import_lines(lines)
        wait_until(lambda: user.get_status()["pending"] == 0, "the import is applied")
        leaked = [
            text
            for text in set(list_texts(user, group_id)) & set(sends)
            if any(start < sends[text][0] and sends[text][1] < end for start, end in absences)
        ]
        if user_id in failed_changes:
            print(f"  failed change: {failed_changes[user_id]} {calls}")
        if (
            leaked
            or not is_delivered
            or (is_member != (user_id in members) and user_id not in failed_changes)
        ):
            violations.append(
                f"  {user.name} {leaked=} {is_delivered=} "
                f"expected {is_member=} got {user_id in members} {calls}"
            )
    calls = [call for result in results for call in result[2]]
    print(
        "VIOLATION" if violations else "pass",
        f"{has_kill=} calls={len(calls)} sends={len(sends)}",
        f"cancelled={sum('True' in call[0] for call in calls)}",
        f"interrupted={sum('interrupted' in call[0] for call in calls)}",
        f"refused={[call for call in calls if call[1] != 200 and not call[2]]}",
        *(f"\n{violation}" for violation in violations),
        flush=True,
    )
    return not violations


def run_test(environment, _is_control):
    generator = random.Random(int(get_option("seed", "1")))
    topology = Topology(environment, 3)
    admin, witness, *users = (
        topology.start_device(f"device{index}", index == 0) for index in range(9)
    )
    identities = {user.name: user.get_identity() for user in users}
    admin.link.set_profile(float(get_option("round_trip_s", "0.3")), 1e6, 2e5)
    end_time, results = time.monotonic() + float(get_option("seconds", "200")), []
    while time.monotonic() < end_time:
        results.append(run_trial(generator, admin, witness, users, identities))
    return all(results), f"{sum(results)} of {len(results)} trials passed"


run_scenario(run_test)
