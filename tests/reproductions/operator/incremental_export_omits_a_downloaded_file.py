"""A chain of incremental exports must have a file that was deleted and downloaded again."""

import json

from support.client import Environment, require
from support.common import poll_until, run_script
from support.operator import Network, UpgradableDevice

CONTENT = bytes(range(256)) * 400


def check_exports(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    sender = network.create_device("sender").start()
    reader = network.create_device("reader").start(offline=True)
    group_id = sender.create_group("Water", [reader])
    with sender.open_response("POST", f"/v1/groups/{group_id}/files?name=map", CONTENT) as response:
        event_id = sender.wait_until_saved(json.load(response)["operation_id"])["event_id"]

    def has_file(device: UpgradableDevice) -> bool:
        path = f"/v1/groups/{group_id}/messages/{event_id}/attachment"
        with device.open_response("GET", path) as response:
            return response.read() == CONTENT

    def carry_export(after: int) -> int:
        path = environment.allocate_path("export")
        summary = json.loads(sender.run("export", path, "--after", after, "--json").stdout)
        require(json.loads(reader.run("import", path, "--json").stdout)["is_verified"], "a defect")
        return summary["sequence"]

    sender.run("storage", "delete-files", "Water")
    sequence = carry_export(0)
    require(not has_file(reader), "the first export has the deleted file")
    require(poll_until(lambda: has_file(sender), 15), "the file is not downloaded again")
    carry_export(0 if is_control else sequence)
    if poll_until(lambda: has_file(reader), 3):
        return None
    return (
        "expected: the two verified exports have every stored event; "
        "got: neither has the chunks of the file, which the sender has downloaded again"
    )


if __name__ == "__main__":
    run_script(check_exports)
