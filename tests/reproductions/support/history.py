"""Relays and devices in separate network namespaces, joined by a router that can cut or shape each
link. Requires root.

All namespaces are anonymous and all stores are on a tmpfs in a private mount namespace, so nothing
outlives the process.
"""

import ctypes
import http.client
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import traceback
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from support.client import ContractError, Device, Environment, HttpError, require, wait_until
from support.common import CLONE_NEWNET, CLONE_NEWNS, LIBC


def get_binary_path():
    return Path(os.environ.get("HOSKA_BINARY") or "target/release/hoska")


def run_command(*command, stdin_text=None):
    result = subprocess.run(
        [str(part) for part in command], input=stdin_text, text=True, capture_output=True
    )
    require(
        result.returncode == 0,
        f"{command} exited with code {result.returncode}: {result.stderr[-300:]}",
    )
    return result.stdout


def run_ip_commands(*commands):
    run_command("ip", "-batch", "-", stdin_text="\n".join(commands))


def open_current_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def set_namespace(descriptor):
    require(
        LIBC.setns(descriptor, CLONE_NEWNET) == 0, f"setns failed with errno {ctypes.get_errno()}"
    )


def clear_directory(directory):
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


@contextmanager
def open_environment():
    """Yield an Environment whose root is a tmpfs. Call before starting any thread."""
    require(
        LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0,
        f"unshare failed with errno {ctypes.get_errno()}",
    )
    run_command("mount", "--make-rprivate", "/")
    run_ip_commands("link set lo up")
    with Environment(get_binary_path()) as environment:
        run_command("mount", "-t", "tmpfs", "-o", "size=5g,mode=700", "tmpfs", environment.root)
        try:
            yield environment
        finally:
            subprocess.run(["umount", "--lazy", str(environment.root)], check=False)


class Host:
    """A network namespace with one address and a veth link to the router."""

    def __init__(self, router_namespace, index):
        self.router_namespace, self.address, self.interface = (
            router_namespace,
            f"10.9.{index}.2",
            f"h{index}",
        )
        require(LIBC.unshare(CLONE_NEWNET) == 0, f"unshare failed with errno {ctypes.get_errno()}")
        self.namespace = open_current_namespace()
        run_ip_commands(
            "link set lo up",
            (
                f"link add name wan type veth peer name {self.interface} netns "
                f"/proc/{os.getpid()}/fd/{router_namespace}"
            ),
            f"address add {self.address}/24 dev wan",
            "link set wan gso_max_segs 1 up",
            f"route add default via 10.9.{index}.1",
        )
        set_namespace(router_namespace)
        run_ip_commands(
            f"address add 10.9.{index}.1/24 dev {self.interface}", f"link set {self.interface} up"
        )

    @contextmanager
    def enter_namespace(self):
        set_namespace(self.namespace)
        try:
            yield
        finally:
            set_namespace(self.router_namespace)

    def set_rate(self, kilobits_per_s):
        """Shape both directions, or remove the shaping if `kilobits_per_s` is None."""

        def configure_interface(interface):
            if kilobits_per_s is None:
                run_command("tc", "qdisc", "del", "dev", interface, "root")
            else:
                shape = f"tbf rate {kilobits_per_s}kbit burst 4k latency 500ms".split()
                run_command("tc", "qdisc", "replace", "dev", interface, "root", *shape)

        configure_interface(self.interface)
        with self.enter_namespace():
            configure_interface("wan")


class HostedRelay:
    def __init__(self, environment, name, host, config_path):
        self.environment, self.name, self.host, self.config_path = (
            environment,
            name,
            host,
            config_path,
        )
        self.data_directory, self.default_config = (
            config_path.parent / "data",
            config_path.read_text(),
        )
        self.process = None

    def restart(self, **limits):
        """Kill the relay if it runs, and start it with `limits` in place of the default `[limits]`
        fields.
        """
        if self.process:
            self.process.kill()
        config = self.default_config
        for name, value in limits.items():
            config = re.sub(rf"(?m)^{name} = .*\n", "", config) + f"{name} = {value}\n"
        self.config_path.write_text(config)
        command = [self.environment.binary, "relay", "--config", str(self.config_path)]
        with self.host.enter_namespace():
            self.process = self.environment.start_process(
                command, self.environment.root / f"{self.name}.log"
            )


class HostedDevice(Device):
    def __init__(self, environment, name, host):
        super().__init__(environment, name)
        self.host, self.recovery_key = host, None

    def start(self, offline=False, command_prefix=()):
        with self.host.enter_namespace():
            return super().start(offline, command_prefix)

    @contextmanager
    def open_response(self, method, path, body=None, headers=None, timeout_s=40):
        description = f"{method} {path} on {self.name}"
        with self.host.enter_namespace():
            connection_socket = socket.socket()
        connection = http.client.HTTPConnection(urlsplit(self.url).netloc)
        try:
            connection_socket.settimeout(timeout_s)
            connection_socket.connect((connection.host, connection.port))
            connection.sock = connection_socket
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})}
            )
            with connection.getresponse() as response:
                if not 200 <= response.status < 300:
                    raise HttpError(description, response.status, response.read())
                yield response
        except (OSError, http.client.HTTPException) as error:
            raise ContractError(f"{description} failed: {error!r}") from error
        finally:
            connection_socket.close()

    def get_group(self, group_id):
        return self.request_json("GET", f"/v1/groups/{group_id}")

    def get_texts(self, group_id):
        return (
            [message["text"] for message in self.get_messages(group_id)]
            if group_id in self.get_group_names()
            else []
        )

    def restore_backup(self, backup_directory, recovery_key):
        self.process.kill()
        shutil.rmtree(self.data_directory)
        command = [
            self.environment.binary,
            "restore",
            "--data-dir",
            self.data_directory,
            backup_directory,
        ]
        run_command(*command, stdin_text=recovery_key + "\n")


class Network:
    """The router is the namespace of the calling thread."""

    def __init__(self, environment, relay_count=3):
        self.environment, self.host_count, self.lock = environment, 0, threading.Lock()
        self.router_namespace, self.rule_count = open_current_namespace(), 0
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.directory = environment.allocate_path("network")
        hosts = [self.create_host() for _ in range(relay_count)]
        addresses = [f"{host.address}:7400" for host in hosts]
        output = run_command(
            environment.binary, "network", "create", "--data-dir", self.directory, *addresses
        )
        paths = [
            Path(line.split("--config ")[1]) for line in output.splitlines() if "--config " in line
        ]
        self.relays = [
            HostedRelay(environment, f"r{i}", hosts[i], paths[i]) for i in range(relay_count)
        ]
        for relay in self.relays:
            relay.restart()
        self.wait_until_ready()

    def create_host(self):
        with self.lock:
            self.host_count += 1
            return Host(self.router_namespace, self.host_count)

    def is_ready(self):
        command = [self.environment.binary, "cluster", "status", "--data-dir", str(self.directory)]
        return subprocess.run(command, capture_output=True).returncode == 0

    def wait_until_ready(self, timeout_s=60):
        wait_until(self.is_ready, "all relays are ready", timeout_s, 0.2)

    def change_directory(self, *arguments, is_published=True):
        output = run_command(
            self.environment.binary, "network", *arguments, "--data-dir", self.directory
        )
        # Its exit code is 6 while a relay is stopped, which then learns the directory from the
        # others.
        if is_published:
            subprocess.run(
                [self.environment.binary, "network", "publish", "--data-dir", self.directory],
                capture_output=True,
            )
        return output

    def add_relay(self):
        host = self.create_host()
        output = self.change_directory("add-relay", f"{host.address}:7400", is_published=False)
        config_path = Path(re.search(r"--config (\S+)", output)[1])
        self.relays.append(HostedRelay(self.environment, f"r{self.host_count}", host, config_path))
        self.relays[-1].restart()
        return self.relays[-1]

    def create_device(self, name, link=False, recovery_key=None):
        device = HostedDevice(self.environment, name, self.create_host())
        command = [self.environment.binary, "init", "--json", "--data-dir", device.data_directory]
        command += [
            "--network",
            self.directory / "network.json",
            *(["--link"] if link else ["--name", name]),
        ]
        command += ["--recover"] if recovery_key else []
        identity = json.loads(run_command(*command, stdin_text=(recovery_key or "") + "\n"))
        device.device_id, device.recovery_key = (
            identity["device_id"],
            identity.get("recovery_key") or recovery_key,
        )
        return device

    def block_packets(self, pairs):
        """Drop packets for each (source, destination) of nodes, where None is any node. Return a
        function that undoes it.
        """
        with self.lock:
            self.rule_count += 1
            priority = 100 + self.rule_count
        addresses = [
            [node.host.address if node else "10.9.0.0/16" for node in pair] for pair in pairs
        ]
        rules = [
            f"from {source} to {destination} priority {priority} blackhole"
            for source, destination in addresses
        ]
        run_ip_commands(*(f"rule add {rule}" for rule in rules))
        return lambda: run_ip_commands(*(f"rule del {rule}" for rule in rules))


def run_scenario(scenario):
    """Call `scenario(environment, is_control)`, which returns (expected, got). Exit 0 if equal, 1
    if not, 2 on an error.
    """
    try:
        with open_environment() as environment:
            expected, got = scenario(environment, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(f"expected {expected}; got {got}")
    sys.exit(0 if expected == got else 1)
