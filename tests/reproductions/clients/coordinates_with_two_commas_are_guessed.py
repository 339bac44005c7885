"""A25: text with two readings must be an error, and a comma in a `geo:` URI is a separator.

`--control` adds the space or the decimal points that leave one reading.
"""

from support.clients import check_locations, run_scenario

AMBIGUOUS_CASES = {"-1,36,82": None, "9,38,75": None, "geo:24,90,12": (24.0, 90.0)}
CONTROL_CASES = {
    "-1, 36,82": (-1.0, 36.82),
    "9, 38,75": (9.0, 38.75),
    "geo:24.0,90.0": (24.0, 90.0),
}

run_scenario(
    lambda environment, is_control: check_locations(
        environment, CONTROL_CASES if is_control else AMBIGUOUS_CASES
    )
)
