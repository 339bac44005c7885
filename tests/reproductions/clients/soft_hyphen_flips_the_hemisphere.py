"""A25: a soft hyphen in place of a minus sign must not be removed silently.

`--control` uses U+002D.
"""

from support.clients import check_locations, run_scenario


def check_signs(environment, is_control):
    sign = "-" if is_control else "\u00ad"
    return check_locations(
        environment,
        {f"{sign}19.83, 34.85": (-19.83, 34.85), f"18.54, {sign}72.34": (18.54, -72.34)},
    )


run_scenario(check_signs)
