"""A vhost-user request whose buffer is not in shared memory completes, and the disk serves the next request.

The guest asks the BIOS to read a sector into the text screen's memory, as a boot loader's splash screen can.
"""

import subprocess

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, wait_until
from frontend_guest import GUEST_MEMORY_MIB, accept_qemu_refusal, create_guest_desktop

IMAGE_VALUE = 0x5A
BOOT_CODE = bytes.fromhex(
    "b03e e6e9"  # Print ">" on the debug console.
    "b800b8 8ec0 31db b80102 b90200 ba8000 cd13 88e0 e6e9"  # Read sector 1 to address 0xB8000, and print the status.
    "b80010 8ec0 31db b80102 b90200 ba8000 cd13"  # Read it to address 0x10000.
    "26a00000 e6e9 f4 ebfd"  # Print that buffer's first byte.
)


def run_guest(cluster, frontend):
    """Return the guest's console output."""
    console_path = WORK_DIRECTORY / f"{frontend}.console"
    console_path.touch()
    qemu = subprocess.Popen(["qemu-system-x86_64", "-accel", "tcg", "-m", f"{GUEST_MEMORY_MIB}M", "-nodefaults",
                             "-vga", "std", "-display", "none", "-debugcon", f"file:{console_path}",
                             *create_guest_desktop(cluster, frontend, frontend)])
    assert_control(wait_until(console_path.read_bytes, 60), f"the guest did not boot: frontend={frontend}")
    wait_until(lambda: console_path.stat().st_size >= 3, 20)
    qemu.kill()
    return console_path.read_bytes()


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    cluster.start_daemons()
    source = WORK_DIRECTORY / "source"
    source.write_bytes((BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(8 * MIB, bytes([IMAGE_VALUE])))
    cluster.run_command("image", "publish", "image", source, "--format", "raw")
    output = run_guest(cluster, "nbd")
    assert_control(output[1:] == bytes([0, IMAGE_VALUE]), f"with NBD: output={output}")
    output = run_guest(cluster, "vhost-user")
    assert_property(output[2:] == bytes([IMAGE_VALUE]), f"the disk stopped serving requests: output={output}")
    assert_property(output[1] != 0, "a read into memory that the agent cannot write reported success")
    return "the read failed, and the next read succeeded"
