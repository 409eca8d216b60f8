"""An unavailable --no-copy source holds up no other image, whose boot set the agents load.

Four --no-copy images with profiles come from one NBD server, which is stopped. An unrelated image is then published
into the repository. Each unavailable image delays its boot set by 30 s, and four block it until the server returns;
set BOOT_SET_TIMEOUT_S=400 and FAULTS_TIMEOUT_S=500 to observe that. The control is an image whose boot set is loaded
during the same outage, before the --no-copy images have profiles.
"""

import os
import subprocess

from cluster import Cluster
from common import BLOCK_SIZE, WORK_DIRECTORY, assert_control, assert_property, wait_until
from readpath_support import publish_random_image, write_random_image

BLOCK_COUNT = 64
EXTERNAL_IMAGES = [f"external{index}" for index in range(4)]
TIMEOUT_S = int(os.environ.get("BOOT_SET_TIMEOUT_S", 20))


def store_profile(cluster, image):
    trace = WORK_DIRECTORY / "trace.csv"
    trace.write_text(f"issue_us,complete_us,op,offset,length\n0,1,read,0,{BLOCK_COUNT * BLOCK_SIZE}\n")
    cluster.run_command("image", "profile", image, "--trace", trace)


def wait_for_boot_set(image):
    log_path = WORK_DIRECTORY / "agent0.log"
    return wait_until(lambda: f"boot_set_loaded version={image}@1" in log_path.read_text(), TIMEOUT_S)


def run_check():
    cluster = Cluster(1)
    for role in ("node", "agent"):
        cluster.options[role].append("--preload")
    source_directory = WORK_DIRECTORY / "sources"
    for image in EXTERNAL_IMAGES:
        write_random_image(source_directory / image, image, BLOCK_COUNT)
    pid_path = WORK_DIRECTORY / "nbdkit.pid"
    server = subprocess.Popen(["nbdkit", "-fr", "-i", "127.0.0.1", "-P", pid_path, "file", f"dir={source_directory}"])
    assert_control(wait_until(pid_path.exists, 10), "nbdkit did not start")
    for image in EXTERNAL_IMAGES:
        cluster.run_command("image", "publish", image, f"nbd://127.0.0.1:10809/{image}", "--no-copy")
    server.kill()
    server.wait()
    publish_random_image(cluster, "control", BLOCK_COUNT)
    store_profile(cluster, "control")
    cluster.start_daemons()
    assert_control(wait_for_boot_set("control"), "the boot set of image 'control' was not loaded")

    publish_random_image(cluster, "unrelated", BLOCK_COUNT)
    for image in (*EXTERNAL_IMAGES, "unrelated"):
        store_profile(cluster, image)
    is_loaded = wait_for_boot_set("unrelated")
    result = cluster.run_command("image", "warm", "unrelated", "--check", check=False)
    message = f"the boot set of image 'unrelated' after at most {TIMEOUT_S} s: {is_loaded=} {result.stderr}"
    assert_property(is_loaded, message)
    return message
