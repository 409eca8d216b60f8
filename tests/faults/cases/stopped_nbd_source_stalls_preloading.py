"""An unavailable --no-copy source holds up no other image, which nodes preload and warm.

The NBD server of the --no-copy image 'external' is stopped, and one `image warm external` is interrupted. The image
'copied' is then published into the repository, and shares a few blocks with 'external'. The control is an image that
shares other blocks, and is published during the same outage but before the interrupted command.
"""

import subprocess

from cluster import BINARY, KEY_FILE, REPOSITORY, Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from readpath_support import get_block_bytes, publish_random_image, write_random_image

BLOCK_COUNT = 64
SOURCE_URI = "nbd://127.0.0.1:10809"
TIMEOUT_S = 12


def publish_shared_image(cluster, name, shared_indexes):
    path = WORK_DIRECTORY / f"{name}.raw"
    seeds = ["external" if index in shared_indexes else name for index in range(BLOCK_COUNT)]
    path.write_bytes(b"".join(get_block_bytes(seed, index) for index, seed in enumerate(seeds)))
    cluster.run_command("image", "publish", name, path, "--format", "raw")


def is_preloaded(name):
    return f"version_preloaded version={name}@1" in (WORK_DIRECTORY / "node0.log").read_text()


def run_warm_command(name, timeout_s):
    """Return the exit code, which is 124 after timeout_s."""
    command = (BINARY, "image", "warm", name, "--repository", REPOSITORY, "--key-file", KEY_FILE)
    return run_program("timeout", timeout_s, *command, check=False).returncode


def run_check():
    cluster = Cluster(1)
    cluster.environments["node", 0] = {"BOOTCACHE_PRELOAD": "true"}
    source = WORK_DIRECTORY / "external.raw"
    pid_path = WORK_DIRECTORY / "qemu-nbd.pid"
    write_random_image(source, "external", BLOCK_COUNT)
    server_options = ("--read-only", "--persistent", "--shared=0", "--format=raw", "--bind=127.0.0.1")
    server = subprocess.Popen(["qemu-nbd", *server_options, "--pid-file", pid_path, source])
    assert_control(wait_until(pid_path.exists, 10), "qemu-nbd did not start")
    cluster.run_command("image", "publish", "external", SOURCE_URI, "--no-copy")
    server.kill()
    server.wait()
    cluster.start_daemons()
    publish_shared_image(cluster, "control", range(0, 4))
    assert_control(wait_until(lambda: is_preloaded("control"), TIMEOUT_S), "image 'control' was not preloaded")
    assert_control(run_warm_command("control", TIMEOUT_S) == 0, "image warm failed for image 'control'")

    assert_control(run_warm_command("external", 2) != 0, "image warm succeeded without the NBD server")
    publish_shared_image(cluster, "copied", range(4, 8))
    publish_random_image(cluster, "unrelated", BLOCK_COUNT)
    wait_until(lambda: is_preloaded("copied") and is_preloaded("unrelated"), TIMEOUT_S)
    pending_images = [name for name in ("copied", "unrelated") if not is_preloaded(name)]
    exit_code = run_warm_command("copied", TIMEOUT_S)
    message = f"after {TIMEOUT_S} s: {pending_images=}; `image warm copied` with a timeout: {exit_code=}"
    assert_property(not pending_images and exit_code == 0, message)
    return message
