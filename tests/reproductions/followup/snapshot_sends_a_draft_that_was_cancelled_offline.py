"""A snapshot that is rolled back must not send a draft whose cancellation never left the device.

`--control` omits the rollback.
"""

from functools import partial

from rolled_back_store_sends_a_cancelled_draft import check_rollback

from support.common import run_script

if __name__ == "__main__":
    run_script(partial(check_rollback, is_offline=True))
