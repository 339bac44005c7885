"""A name that is typed with its own marks must not select a person whose name has different
ones.
"""

from support.client import Environment
from support.common import poll_until, run_script
from support.followup import Network

NAME_PAIRS = [("Hà", "Hạ"), ("ジン", "シン")]
CONTROL_PAIRS = [("Hà", "Hùng"), ("ジン", "ケン")]


def check_selection(environment: Environment, is_control: bool) -> str | None:
    network = Network(environment).start()
    admin, results = network.create_device("admin").start(), []
    for index, (typed_name, other_name) in enumerate(CONTROL_PAIRS if is_control else NAME_PAIRS):
        named = network.create_device(f"named{index}", ["--name", typed_name]).start()
        other = network.create_device(f"other{index}", ["--name", other_name]).start()
        group_id = admin.create_group(f"Water {index}", [named, other])
        named.wait_until_joined(group_id)
        direct_id = admin.request_json(
            "POST",
            "/v1/groups",
            {"name": "", "direct": True, "contacts": [other.get_identity()["contact"]]},
        )["group_id"]
        other.wait_until_joined(direct_id)

        admin.run("send", typed_name, f"private, for {typed_name}", check=False)
        if poll_until(lambda: other.get_texts(direct_id), 2):
            results.append(f"`send {typed_name}` reached {other_name}")

        # The named user leaves just before the admin removes it.
        named_id = named.get_user_id()
        named.remove_member(group_id, named_id)
        poll_until(lambda: named_id not in admin.get_member_roles(group_id), 10)
        result = admin.run("group", "remove", group_id, typed_name, check=False)
        print(
            f"group remove {typed_name}: exit code {result.returncode}: "
            f"{result.stdout}{result.stderr}"
        )
        if other.get_user_id() not in admin.get_member_roles(group_id):
            results.append(f"`group remove {typed_name}` removed {other_name}")
    return f"expected: exit code 3 and no effect; got: {', '.join(results)}" if results else None


if __name__ == "__main__":
    run_script(check_selection)
