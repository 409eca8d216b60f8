"""A vhost-user guest's read returns the image's bytes, or does not succeed.

The guest's memory is a sparse file, as with libvirt's <memoryBacking><source type='file'/>, which `desktop config`
keeps. The file system of that file is full during one read into a page that the guest has not touched yet.
"""

import errno
import subprocess

from cluster import Cluster
from common import MIB, WORK_DIRECTORY, assert_control, assert_property, mount_tmpfs, wait_until
from frontend_guest import GUEST_MEMORY_MIB, accept_qemu_refusal, create_guest_desktop

IMAGE_VALUE = 0x5A
BOOT_CODE = bytes.fromhex(
    "b03e e6e9 31c0 cd16"  # Print ">" on the debug console, and wait for a key.
    "b80095 8ec0 31db b80102 b90200 ba8000 cd13"  # Read sector 1 to address 0x95000.
    "88e0 e6e9 31c0 cd16"  # Print the status, and wait for a key.
    "26a00000 e6e9 f4 ebfd"  # Print the buffer's first byte.
)


def fill_file_system(path):
    try:
        path.write_bytes(bytes(64 * MIB))
    except OSError as error:
        assert_control(error.errno == errno.ENOSPC, f"expected ENOSPC: {error}")


def run_guest_read(cluster, desktop_id, is_full):
    """Return the byte that a successful read has delivered, or None if the read failed or did not complete."""
    directory = mount_tmpfs(WORK_DIRECTORY / desktop_id, 32 * MIB)
    console_path = WORK_DIRECTORY / f"{desktop_id}.console"
    console_path.touch()
    arguments = [argument.replace("memory-backend-memfd", f"memory-backend-file,mem-path={directory}/ram")
                 for argument in create_guest_desktop(cluster, desktop_id, "vhost-user")]
    command = ["qemu-system-x86_64", "-accel", "tcg", "-m", f"{GUEST_MEMORY_MIB}M", "-nodefaults", "-vga", "std",
               "-display", "none", "-monitor", "stdio", "-debugcon", f"file:{console_path}", *arguments]
    qemu = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)

    def wait_for_output(byte_count):
        return wait_until(lambda: console_path.stat().st_size >= byte_count, 10)

    assert_control(wait_for_output(1), "the guest did not boot")
    if is_full:
        fill_file_system(directory / "other")
    qemu.stdin.write(b"sendkey a\n")
    wait_for_output(2)
    (directory / "other").unlink(missing_ok=True)
    qemu.stdin.write(b"sendkey a\n")
    is_complete = wait_for_output(3)
    assert_control(qemu.poll() is None, f"QEMU exited with code {qemu.returncode}")
    qemu.kill()
    output = console_path.read_bytes()
    return output[2] if is_complete and output[1] == 0 else None


@accept_qemu_refusal
def run_check():
    cluster = Cluster(1)
    cluster.start_daemons()
    source = WORK_DIRECTORY / "source"
    source.write_bytes((BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(8 * MIB, bytes([IMAGE_VALUE])))
    cluster.run_command("image", "publish", "image", source, "--format", "raw")
    value = run_guest_read(cluster, "control", is_full=False)
    assert_control(value == IMAGE_VALUE, f"with free space: expected={IMAGE_VALUE} actual={value}")
    value = run_guest_read(cluster, "full", is_full=True)
    assert_property(value in (IMAGE_VALUE, None), f"a read succeeded with expected={IMAGE_VALUE} actual={value}")
    return f"the read delivered value={value}"
