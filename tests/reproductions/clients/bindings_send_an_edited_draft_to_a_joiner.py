"""M4, E1: through the bindings, omitting `excluded_user_ids` clears the stored list.

With --control, the program returns the list that `edit_operation` has given it.
"""

import asyncio
import importlib
import os
import sys

from support.client import Environment, wait_until
from support.clients import (
    Violation,
    get_contact,
    run_scenario,
    wait_for_membership,
    wait_until_uploaded,
)
from support.common import get_texts

SECRET = "Do not give Dana the depot key"


async def edit_draft(directory: str, group_id: str, contact: str, is_control: bool) -> None:
    sys.path.insert(0, os.environ.get("HOSKA_BINDINGS", "target/bindings/python"))
    hoska = importlib.import_module("hoska")
    device = hoska.Device(directory, offline=True)
    try:
        operation_id = await device.send_message(group_id, hoska.NewMessage(text=SECRET + "y"))
        await device.add_members(group_id, [contact], hoska.Role.MEMBER)
        composition = await device.edit_operation(operation_id)
        fields = hoska.CompositionFields(text=SECRET)
        if is_control:
            fields.excluded_user_ids = composition.fields.excluded_user_ids
        await device.send_composition(group_id, hoska.CompositionSend(fields=fields))
    finally:
        await device.shutdown()


def reproduce(environment: Environment, is_control: bool) -> Violation:
    cluster = environment.start_cluster()
    amina, dana = (cluster.create_device(name).start() for name in ("Amina", "Dana"))
    group_id = amina.create_group("Water", [])
    wait_until_uploaded(amina)
    amina.stop()
    asyncio.run(edit_draft(str(amina.data_directory), group_id, get_contact(dana), is_control))
    wait_until_uploaded(amina.start())
    wait_for_membership(dana, group_id)
    amina.send_message(group_id, "Welcome")
    wait_until(lambda: "Welcome" in get_texts(dana, group_id), "Dana has the later message", 20)
    dana.import_lines(amina.export_lines())
    wait_until(lambda: dana.get_status()["pending"] == 0, "Dana has applied the import")
    if SECRET in get_texts(dana, group_id):
        return "the edited draft stays ahead of the addition", f"Dana reads {SECRET!r}"
    return None


run_scenario(reproduce)
