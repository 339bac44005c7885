"""A29: `POST /v1/qr-codes/encode` must accept any text of up to 2,953 bytes.

`--control` uses lowercase letters only.
"""

from support.client import HttpError
from support.clients import run_scenario

MAX_TEXT_SIZE = 2953


def check_limit(environment, is_control):
    device = environment.start_cluster().create_device("Device").start()
    pattern = "a" if is_control else "a1234567bABCDEFGHIJ"
    try:
        device.request_json(
            "POST", "/v1/qr-codes/encode", {"text": (pattern * MAX_TEXT_SIZE)[:MAX_TEXT_SIZE]}
        )
    except HttpError as error:
        return "status 200", f"status {error.status}: {error.body.decode()}"
    return None


run_scenario(check_limit)
