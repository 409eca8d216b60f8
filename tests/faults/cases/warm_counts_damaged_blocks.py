"""After `image warm --check` succeeds, reads need no array read, also if a disk tier file was damaged in place."""

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from nbd_client import Client
from readpath_support import count_array_reads, publish_random_image
from repository_operations import restart_daemons

BLOCK_COUNT = 128


def run_check():
    cluster = Cluster(1, has_prefetch=False)
    publish_random_image(cluster, "image", BLOCK_COUNT)
    cluster.start_daemons()
    cluster.run_command("image", "warm")
    for is_damaged, assert_condition in ((False, assert_control), (True, assert_property)):
        restart_daemons(cluster)  # Empties the memory tiers.
        cluster.wait_until_ready()
        if is_damaged:
            with min((WORK_DIRECTORY / "node0").rglob("*.segment")).open("r+b") as segment:
                segment.seek(MIB)
                segment.write(bytes(MIB))
        exit_code = cluster.run_command("image", "warm", "--check", check=False).returncode
        assert_control(is_damaged or exit_code == 0, f"without damage, `image warm --check` had {exit_code=}")
        client = Client(cluster.create_desktop(0, f"desktop{is_damaged:d}"))
        array_read_count = count_array_reads(cluster, [client], "image", range(BLOCK_COUNT))
        client.close()
        summary = f"{is_damaged=}: `image warm --check` had {exit_code=}, and then {array_read_count=}"
        assert_condition(array_read_count == 0 or exit_code != 0, summary)
    return summary
