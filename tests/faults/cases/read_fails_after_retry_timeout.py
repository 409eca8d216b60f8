"""With default options, a running desktop's read never fails, and returns its version.

A --no-copy source is missing for 100 s, as if its share were unmounted, and then returns unchanged. The read may wait
for it. Refusing --no-copy also keeps the promise. In the control, the source is missing for 5 s.
"""

import threading
import time

from common import BLOCK_SIZE, MIB, assert_control, assert_property
from history_cluster import RecordedCluster
from nbd_client import READ
from sectors import get_image_bytes, write_image

HOST_COUNT = 2
IMAGE_SIZE = 16 * MIB
CONTROL_OUTAGE_S = 5
TRIGGER_OUTAGE_S = 100


def run_scenario(name, outage_s):
    """Return (is_correct, description)."""
    with RecordedCluster(name, HOST_COUNT, HOST_COUNT) as cluster:
        share = cluster.directory / "share"
        share.mkdir()
        write_image(share / "golden.raw", IMAGE_SIZE)
        result = cluster.run_command("image", "publish", "image", share / "golden.raw", "--no-copy", check=False)
        if result.returncode != 0:
            assert_control("--no-copy" in result.stderr, f"image publish failed: {result.stderr}")
            return True, "image publish refuses --no-copy"
        unmounted_share = share.rename(cluster.directory / "unmounted")
        cluster.start_daemons()
        timer = threading.Timer(outage_s, unmounted_share.rename, [share])
        timer.start()
        client = cluster.boot_desktop(0, timeout_s=outage_s + 30)
        start_time = time.monotonic()
        reply = client.run_request(READ, 0, BLOCK_SIZE)
        timer.cancel()
        description = f"{outage_s=}: errno={reply.error} after {time.monotonic() - start_time:.0f} s"
        return not reply.error and reply.data == get_image_bytes(0, BLOCK_SIZE), f"{description} {reply.error_message}"


def run_check():
    assert_control(*run_scenario("control", CONTROL_OUTAGE_S))
    is_correct, description = run_scenario("trigger", TRIGGER_OUTAGE_S)
    assert_property(is_correct, description)
    return description
