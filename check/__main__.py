"""The command line; see README.md."""

import argparse
import signal
import sys
import time
from pathlib import Path

from check.browser import run_with_browsers
from check.client import wait_until
from check.faults import DeviceFaultInjector
from check.host import Host
from check.local import run_locally
from check.population import create_population
from check.report import verify_records
from check.zones import run_with_zones


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        command.add_argument("--directory", type=Path, required=True, help="holds the stores")
        return command

    local = add_command("local", "run relays, devices, faults and the checker on this machine")
    browser = add_command("browser", "like local, with four devices in browsers and their faults")
    zones = add_command("zones", "the large run, in three zones of a new network namespace")
    create = add_command("create", "create the users, devices and groups")
    load = add_command("load", "run the workload on the devices of one host")
    audit = add_command("audit", "read everything with the witness, if it is on this host")
    settle = add_command("settle", "let the devices of one host converge, and take snapshots")
    verify = add_command("verify", "check records against every rule")
    for command in (local, browser, zones, create, load, audit, settle):
        command.add_argument("--hoska", type=Path, required=True, help="the binary")
    for command in (local, browser, zones, create, load):
        command.add_argument("--seed", type=int, default=1)
    for command in (local, browser, zones, load):
        command.add_argument("--send-interval", type=float, default=0.2, help="seconds, per device")
    for command in (load, audit, settle):
        command.add_argument("--host", type=int, required=True, help="the index of this host")
        command.add_argument("--record", type=Path, required=True, help="the file to append to")
    local.add_argument("--rounds", type=int, default=1, help="how often to inject each fault")
    browser.add_argument("--app", type=Path, required=True, help="the result of hoska-app write")
    zones.add_argument("--app", type=Path, help="also run four browsers with this app")
    zones.add_argument("--relay-count", type=int, default=12, help="9 or more")
    create.add_argument("--network", type=Path, required=True, help="the network file")
    create.add_argument("--host-count", type=int, required=True)
    load.add_argument("--duration", type=float, required=True, help="seconds")
    load.add_argument("--link-interval", type=float, default=30, help="seconds, per user")
    verify.add_argument("records", type=Path, nargs="+")
    return parser


def inject_faults_on_signal(injector: DeviceFaultInjector, duration_s: float) -> None:
    """For `duration_s`, inject each fault once per SIGUSR1."""
    deadline = time.monotonic() + duration_s
    signals: list[int] = []
    signal.signal(signal.SIGUSR1, lambda number, _frame: signals.append(number))
    while wait_until(lambda: signals, deadline - time.monotonic()):
        signals.pop()
        injector.inject_each_fault()


def main() -> int:
    options = build_parser().parse_args()
    # SystemExit unwinds the context managers that kill the child processes.
    signal.signal(signal.SIGTERM, lambda number, _frame: sys.exit(128 + number))
    if options.command == "verify":
        return 0 if verify_records(options.directory, options.records) else 1
    if options.command == "local":
        arguments = (options.rounds, options.send_interval, options.seed)
        return 0 if run_locally(options.hoska, options.directory, *arguments) else 1
    if options.command == "browser":
        arguments = (options.app, options.send_interval, options.seed)
        return 0 if run_with_browsers(options.hoska, options.directory, *arguments) else 1
    if options.command == "zones":
        settings = (options.app, options.relay_count, options.send_interval, options.seed)
        return 0 if run_with_zones(options.hoska, options.directory, *settings) else 1
    if options.command == "create":
        create_population(
            options.hoska, options.network, options.directory, options.host_count, options.seed
        )
        return 0
    host = Host(options.hoska, options.directory, options.host, options.record)
    if options.command == "load":
        with host.run_load(options.send_interval, options.link_interval, options.seed) as recorders:
            injector = DeviceFaultInjector(host.writer, recorders, options.seed)
            inject_faults_on_signal(injector, options.duration)
    elif options.command == "audit":
        host.run_audit()
    else:
        host.run_settlement()
    return 0


if __name__ == "__main__":
    sys.exit(main())
