"""A CSV file of decimal numbers is refused as a photo in hexadecimal.

With --control, one number differs.
"""

from support.client import Environment
from support.clients import Violation, run_scenario, transfer_file


def check_table(environment: Environment, is_control: bool) -> Violation:
    content = b"id,households,budget\n%d,4000,1000000\n" % (25881 if is_control else 25880)
    is_sent = transfer_file(environment, "budget.csv", content) == content
    return None if is_sent else ("the unchanged file", "a refusal")


run_scenario(check_table)
