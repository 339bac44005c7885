"""The users, devices and groups of a run, created once and copied to every host."""

import json
import random
import shutil
from collections.abc import Callable
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Literal

from check.client import run_command
from check.record import Json

# An admin changes the members of one group. A linker links and revokes its own spare devices.
# A guest is added and removed. A member is in every group, and its store is rolled back and wiped.
# The witness is in every group and stays off until the audit.
# An applicant asks to join through an enrollment link, and is never removed.
Role = Literal["admin", "linker", "guest", "member", "witness", "spare", "applicant"]
USER_COUNTS: dict[Role, int] = {"admin": 4, "linker": 3, "guest": 5, "member": 2, "witness": 1}
INITIAL_MEMBER_COUNTS: dict[Role, int] = {
    "admin": 2,
    "linker": 2,
    "guest": 3,
    "member": 2,
    "witness": 1,
}
SPARES_PER_LINKER = 3
APPLICANTS_PER_HOST = 3
# The issuer of each link, and whether it approves automatically. Each has too many applicants.
LINK_ISSUERS = {"admin1": False, "admin2": True}
MAX_LINK_USES = 3
MANIFEST_NAME = "population.json"
NETWORK_NAME = "network.json"
# The backup of a new store, which has an identity and no group.
EMPTY_BACKUP_SUFFIX = ".empty"
BACKUP_PASSPHRASE = "the identities of a run are disposable"


@dataclass(frozen=True)
class Device:
    name: str
    role: Role
    host: int
    user_id: str
    device_id: str
    # The user's contact, or the link request of a spare device.
    introduction: str

    @property
    def is_permanent(self) -> bool:
        """Whether the workload never removes or revokes this device."""
        return self.role not in ("guest", "spare")


@dataclass(frozen=True)
class Group:
    group_id: str
    admin: str
    initial_user_ids: list[str]
    holds_drafts: bool = False


@dataclass(frozen=True)
class Link:
    link_id: str
    admin: str
    group_id: str
    is_automatic: bool
    max_uses: int
    # The admin of a link that is not automatic declines the first one.
    applicants: list[str]


@dataclass(frozen=True)
class Population:
    devices: list[Device]
    groups: list[Group]
    links: list[Link] = field(default_factory=list)

    def get_link(self, applicant: Device) -> Link:
        return next(link for link in self.links if applicant.name in link.applicants)

    def select_devices(self, role: Role) -> list[Device]:
        return [device for device in self.devices if device.role == role]


def load_population(directory: Path) -> Population:
    manifest = json.loads((directory / MANIFEST_NAME).read_text())
    return Population(
        [Device(**fields) for fields in manifest["devices"]],
        [Group(**fields) for fields in manifest["groups"]],
        [Link(**fields) for fields in manifest["links"]],
    )


def save_population(directory: Path, population: Population) -> None:
    (directory / MANIFEST_NAME).write_text(json.dumps(asdict(population), indent=1))


def create_store(binary: Path, network_file: Path, store: Path, is_sibling: bool = False) -> Json:
    """Create a user named after `store`, or a device that waits for a link. Return its identity."""
    mode = ["--link"] if is_sibling else ["--name", store.name]
    run_command(binary, "init", "--data-dir", store, "--network", network_file, *mode)
    identity: Json = json.loads(run_command(binary, "--json", "me", "--data-dir", store))
    return identity


def create_population(
    binary: Path,
    network_file: Path,
    directory: Path,
    host_count: int,
    seed: int,
    issue_credential: Callable[[str], Path] | None = None,
) -> Population:
    """Create every store under `directory`, without a connection.

    `issue_credential` returns the network file for a device name. By default all share one.
    """
    population = Population([], [])

    def create_device(name: str, role: Role, owner: Device | None = None) -> Device:
        store = directory / name
        own_file = issue_credential(name) if issue_credential else network_file
        identity = create_store(binary, own_file, store, is_sibling=owner is not None)
        if role == "member":
            backup_directory = store.with_suffix(EMPTY_BACKUP_SUFFIX)
            options = ["--passphrase", "--data-dir", store, backup_directory]
            run_command(binary, "backup", *options, input_text=BACKUP_PASSPHRASE)
        device = Device(
            name=name,
            role=role,
            host=len(population.devices) % host_count,
            user_id=owner.user_id if owner else identity["user_id"],
            device_id=identity["device_id"],
            introduction=identity["link_request" if owner else "contact"],
        )
        population.devices.append(device)
        return device

    directory.mkdir(parents=True)
    shutil.copy(network_file, directory / NETWORK_NAME)
    for role, count in USER_COUNTS.items():
        for index in range(count):
            create_device(f"{role}{index}", role)
    for linker in population.select_devices("linker"):
        for index in range(SPARES_PER_LINKER):
            create_device(f"{linker.name}-spare{index}", "spare", linker)

    generator = random.Random(seed)
    for admin in population.select_devices("admin"):
        members: list[Device] = []
        for role, count in INITIAL_MEMBER_COUNTS.items():
            candidates = [device for device in population.select_devices(role) if device != admin]
            members += generator.sample(candidates, count)
        contacts = [member.introduction for member in members]
        arguments = ["--data-dir", directory / admin.name, f"Group of {admin.name}", *contacts]
        group = json.loads(run_command(binary, "--json", "group", "create", *arguments))
        user_ids = [member.user_id for member in [admin, *members]]
        population.groups.append(Group(group["group_id"], admin.name, user_ids))
    save_population(directory, population)
    return population


def hold_last_group(binary: Path, directory: Path) -> None:
    """Make the last group keep its drafts queued while relays cannot confirm its members."""
    population = load_population(directory)
    group = population.groups[-1] = replace(population.groups[-1], holds_drafts=True)
    arguments = ["--data-dir", directory / group.admin, group.group_id, "hold"]
    run_command(binary, "group", "set-unsynced-sealing", *arguments)
    save_population(directory, population)


def add_applicants(binary: Path, directory: Path, host_count: int) -> None:
    """Create the enrollment links, and the stores of those who ask to join at their first start."""
    population = load_population(directory)
    names = [f"applicant{index}" for index in range(APPLICANTS_PER_HOST * host_count)]
    link_texts: dict[str, str] = {}
    for index, (admin, is_automatic) in enumerate(LINK_ISSUERS.items()):
        group_id = next(group.group_id for group in population.groups if group.admin == admin)
        arguments = ["--data-dir", directory / admin, group_id, f"--max-uses={MAX_LINK_USES}"]
        arguments += ["--approve-automatically"] * is_automatic
        link = json.loads(run_command(binary, "--json", "enroll", "create-link", *arguments))
        applicants = names[index :: len(LINK_ISSUERS)]
        link_texts |= dict.fromkeys(applicants, link["link"])
        population.links.append(
            Link(link["link_id"], admin, group_id, is_automatic, MAX_LINK_USES, applicants)
        )
    for index, name in enumerate(names):
        store = directory / name
        run_command(
            binary, "init", "--data-dir", store, "--name", name, "--enroll", link_texts[name]
        )
        identity = json.loads(run_command(binary, "--json", "me", "--data-dir", store))
        ids = (identity["user_id"], identity["device_id"])
        population.devices.append(Device(name, "applicant", index % host_count, *ids, ""))
    save_population(directory, population)
