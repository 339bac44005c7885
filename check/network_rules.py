"""The promises about enrollment links, and about the operator's changes of the relays."""

from collections.abc import Iterator
from math import inf

from check.history import History
from check.network import READINESS_TIMEOUT_S, is_settled
from check.population import Link

EXIT_UNREACHABLE = 6


def check_link(history: History, link: Link) -> Iterator[str]:
    snapshots = {line["device"]: line for line in history.list_snapshots("settled")}
    members = history.compute_members(link.group_id)
    admitted = [name for name in link.applicants if history.devices[name].user_id in members]
    # Every link has more applicants than uses.
    if len(admitted) != link.max_uses:
        yield f"the link of {link.admin} admitted {admitted}, expected {link.max_uses} people"
    for index, name in enumerate(link.applicants):
        if name not in snapshots:
            continue
        if name in admitted:
            expected = ("approved", False, [link.group_id])
        else:
            is_declined = index == 0 and not link.is_automatic
            expected = ("declined" if is_declined else "link_used_up", True, [])
        enrollment = snapshots[name]["enrollment"]
        state = enrollment["own_request"]["state"]
        actual = (state, enrollment["is_applicant"], list(snapshots[name]["groups"]))
        if actual != expected:
            yield f"{name} has the state, is_applicant and groups {actual}, expected {expected}"
        sends = (send for send in history.sends.values() if send.line["device"] == name)
        if name in admitted and not any(send.saved_time < inf for send in sends):
            yield f"{name} was admitted, but has saved no message"


def check_enrollment(history: History) -> Iterator[str]:
    """A link admits exactly `max_uses` people, and every applicant learns its true outcome."""
    for link in history.population.links:
        yield from check_link(history, link)


def check_directory(history: History) -> Iterator[str]:
    """The operator's commands report outages, and all relays catch up once none is faulty."""
    for line in history.lines["publish"]:
        expected = EXIT_UNREACHABLE if line["is_outage"] else 0
        if line["exit_code"] != expected:
            yield f"publish at {line['time']:.1f} exited with {line['exit_code']}, not {expected}"
    for line in history.lines["readiness"]:
        version = line["directory_version"]
        unsettled = [status for status in line["statuses"] if not is_settled(status, version)]
        if unsettled or line["exit_code"] != 0:
            yield (
                f"{READINESS_TIMEOUT_S} s after {line['start']:.1f}, with directory {version}, "
                f"cluster status exits with {line['exit_code']} and shows {unsettled}"
            )
