"""An agent that cannot finish its final flush within the default --shutdown-timeout."""

import signal
import time

from audit.content import get_payload
from desktop_disk import connect_disk, read_disk
from local_cluster import BLOCK_SIZE, MIB, make_image_bytes
from loop_disk import mount_loop_disk

DEFAULT_SHUTDOWN_TIMEOUT_SECONDS = 10
IMAGE = make_image_bytes()


def test_unflushed_write_survives_the_exit_at_the_default_shutdown_timeout(cluster):
    cluster.publish_image("lab", IMAGE)
    [agent] = cluster.register_host(roles=["agent"])
    agent.environment["TSAN_OPTIONS"] = "report_thread_leaks=0"  # The timeout abandons threads.
    with mount_loop_disk(agent.data_directory, 256 * MIB) as local_disk:
        agent.start()
        uri = cluster.create_desktop("desktop", "lab")
        with connect_disk(uri) as disk:
            disk.run_request("write", 0, BLOCK_SIZE)
            with local_disk.hang_writes():
                start_time = time.monotonic()
                agent.send_signal(signal.SIGTERM)
                agent.wait_for_log("shutdown timed out", 6 * DEFAULT_SHUTDOWN_TIMEOUT_SECONDS)
                assert time.monotonic() - start_time >= DEFAULT_SHUTDOWN_TIMEOUT_SECONDS
        assert agent.wait_for_exit() == 1
        agent.start()
        assert read_disk(uri) == get_payload(0, BLOCK_SIZE) + IMAGE[BLOCK_SIZE:]
