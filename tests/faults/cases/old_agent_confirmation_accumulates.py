"""An agent of release 0.4.0 still boots a pending version, so its earlier answer never counts."""

import os

from common import assert_control, assert_property
from pending_removals import run_timer_on_host0, start_pending_removal, try_boot


def run_check():
    cluster = start_pending_removal(os.environ["BINARY_0_4"])
    assert_control(try_boot(cluster, 1), "the agent of 0.4.0 refused version=1")
    assert_property(not run_timer_on_host0(cluster), "the timer deleted version=1, which a desktop of host1 uses")
    return "the timer kept version=1"
