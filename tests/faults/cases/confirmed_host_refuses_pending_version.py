"""An agent's earlier confirmation does not let the timer delete a version that it has booted since.

Host 1 confirms, and is asked to boot the pending version while all other daemons are off: at once, after a crash, and
after a crash that leaves it a stale mount. It is off at the timer's next run.
"""

import signal

from common import assert_property
from pending_removals import run_timer_on_host0, start_host, start_pending_removal, stop_host, try_boot
from repository_operations import create_backup


def run_check():
    cluster = start_pending_removal()
    stale_mount = create_backup()
    catalog = stale_mount / "catalog"
    claims = sorted(stale_mount.glob("catalog.[0-9]*"))
    # The last two records are the retirement and the confirmation.
    catalog.write_bytes(b"".join(claim.read_bytes() for claim in claims[:-2]))
    for claim in claims[-2:]:
        claim.unlink()
    cluster.stop_daemon("node", 1)
    assert_property(not try_boot(cluster, 1), "host1 booted version=1 after its confirmation")
    cluster.start_daemon("node", 1)
    stop_host(cluster, 1, signal.SIGKILL)
    start_host(cluster, 1)
    assert_property(not try_boot(cluster, 1), "host1 booted version=1 after a crash")
    stop_host(cluster, 1, signal.SIGKILL)
    cluster.repositories["agent", 1] = stale_mount
    start_host(cluster, 1)
    result = cluster.run_desktop_command(1, "create", "desktop", "--image", "image@1", check=False)
    assert_property(result.returncode != 0, "host1 accepted version=1 with a stale mount")
    assert_property(run_timer_on_host0(cluster), "the timer kept version=1, although both hosts have confirmed")
    return "host1 refused version=1, and the timer deleted it"
