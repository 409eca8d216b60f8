"""`host drain --wait` succeeds only if the other nodes have the node's blocks, also if they lack space for them.

Two of the three nodes can hold the image, which is the control, but one cannot.
"""

from cluster import Cluster
from common import assert_control, assert_property
from readpath_support import publish_random_image


def run_check():
    cluster = Cluster(3, node_memory_mib=16, has_prefetch=False)
    cluster.options["node"] = ["--disk", "0"]
    publish_random_image(cluster, "image", 300)
    cluster.start_daemons()
    cluster.run_command("image", "warm")
    for host, expected_code, assert_condition in ((2, 0, assert_control), (1, 1, assert_property)):
        drain = cluster.run_command("host", "drain", f"host{host}", "--wait", check=False)
        check = cluster.run_command("image", "warm", "--check", check=False)
        assert_control(check.returncode == expected_code, f"after the drain of {host=}: {check}")
        assert_condition(drain.returncode == expected_code, f"{expected_code=}: {drain}")
    return drain.stderr.strip()
