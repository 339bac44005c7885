#!/usr/bin/env python3
"""Like surviving_listed_relay_lacks_the_device_links, with more relays than an inbox has."""

from functools import partial

from surviving_listed_relay_lacks_the_device_links import check

from support.common import run_script

run_script(partial(check, relay_count=12))
