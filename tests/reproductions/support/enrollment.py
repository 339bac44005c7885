"""Set-up that the scripts about enrollment links share."""

from __future__ import annotations

from support.client import Cluster, Device, Environment, require, wait_until
from support.clients import run_command


def run_checked_command(device: Device, *arguments: object) -> str:
    """Run `hoska` on the store of `device`, require exit code 0, and return its output."""
    result = run_command(device, *map(str, arguments))
    require(
        result.returncode == 0,
        f"hoska {arguments[:2]} exited with {result.returncode}: {result.stderr}",
    )
    return result.stdout


def run_network_command(cluster: Cluster, *arguments: object) -> str:
    directory = cluster.relays[0].data_directory
    directory = next(path for path in directory.parents if (path / "operator.key").exists())
    operator = Device(cluster.environment, "Operator")
    return run_checked_command(operator, "network", *arguments, "--data-dir", directory)


def create_coordinator(cluster: Cluster, name: str) -> Device:
    """Return a stopped device with its own coordinator's credential, which has `name`."""
    network_path = cluster.environment.root / f"{name}.json"
    run_network_command(cluster, "issue-credential", "--output", network_path, "--coordinator")
    device = Device(cluster.environment, name)
    run_checked_command(device, "init", "--network", network_path, "--name", name)
    return device


def create_link(issuer: Device, *arguments: str) -> str:
    return run_checked_command(issuer, "enroll", "create-link", *arguments).split()[0]


def create_applicant(environment: Environment, link: str, name: str) -> Device:
    """Run `hoska init --enroll`. The returned device is not started."""
    device = Device(environment, name)
    run_checked_command(device, "init", "--enroll", link, "--name", name)
    return device


def get_request_state(device: Device) -> str:
    return device.request_json("GET", "/v1/enrollment")["own_request"]["state"]


def wait_for_pending_count(issuer: Device, count: int) -> None:
    wait_until(
        lambda: issuer.request_json("GET", "/v1/enrollment")["pending_count"] == count,
        f"{issuer.name} has {count} pending requests",
        20,
    )
