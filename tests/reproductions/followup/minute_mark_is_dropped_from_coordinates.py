"""`23°, 48'` has a minute mark, so it must not be read as latitude 23 and longitude 48."""

from support.client import Environment
from support.common import run_script
from support.followup import Network, request_status


def check_parsing(environment: Environment, is_control: bool) -> str | None:
    device = Network(environment).create_device("phone").start(offline=True)
    text = "23° 48'" if is_control else "23°, 48'"
    status, body = request_status(device, "POST", "/v1/locations/parse", {"text": text})
    return (
        None
        if status == 400
        else f"expected: status 400 for {text!r}; got: {status} {body.decode()}"
    )


if __name__ == "__main__":
    run_script(check_parsing)
