"""A25: a superscript zero in place of the degree sign must not become a digit.

`--control` uses the degree sign.
"""

from support.clients import check_locations, run_scenario

CASES = {
    "6\u2070 27' N 3\u2070 23' E": (6.45, 3.3833),
    "N 4\u2070 48' 36\" E 7\u2070 02' 24\"": (4.81, 7.04),
    "9\u2070N, 7\u2070E": (9.0, 7.0),
}


def check_degree_signs(environment, is_control):
    degree_sign = "\u00b0" if is_control else "\u2070"
    return check_locations(
        environment, {text.replace("\u2070", degree_sign): CASES[text] for text in CASES}
    )


run_scenario(check_degree_signs)
