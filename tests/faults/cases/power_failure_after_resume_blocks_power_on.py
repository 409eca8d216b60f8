"""After a power failure, a guest that was running powers on with a clean disk.

The trigger is a power failure 7 s after a resume. /var/lib, /var/log and the agent's data share one ext4 with default
options, which by then has committed the removal of the managed save image, but not the new lines of the domain's log.
"""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import time
import uuid
from pathlib import Path

from cluster import Cluster, get_run_directory, get_socket_path
from common import (GIB, MIB, SECTOR_SIZE, WORK_DIRECTORY, assert_control, assert_property, create_ext4_image,
                    run_program, wait_until)
from nbd_client import Client
from upgrade_hook import install_hook
from upgrade_libvirt import ENVIRONMENT, SUBREAPER_PROGRAM, define_domain, run_virsh, start_libvirt

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
DISK_IMAGE, DISK_DIRECTORY = WORK_DIRECTORY / "disk.img", WORK_DIRECTORY / "disk"
BIND_MOUNTS = {"lib": "/var/lib/libvirt", "log": "/var/log/libvirt"}
OFFSET, VALUE = 4096, 0xA1


def mount_disk():
    DISK_DIRECTORY.mkdir(exist_ok=True)
    run_program("mount", "-o", "loop", DISK_IMAGE, DISK_DIRECTORY)
    for name, mount_point in BIND_MOUNTS.items():
        (DISK_DIRECTORY / name).mkdir(exist_ok=True)
        run_program("mount", "--mkdir", "--bind", DISK_DIRECTORY / name, mount_point)


def kill_libvirt():
    paths = [Path("/run/libvirtd.pid"), *Path("/run/libvirt/qemu").glob("*.pid")]
    pids = dict.fromkeys(int(path.read_text()) for path in paths)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert_control(wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids), 20), "no exit")
    shutil.rmtree("/run/libvirt")


def spawn_libvirt():
    with (WORK_DIRECTORY / "libvirtd.log").open("ab") as log:
        subprocess.Popen(["/usr/bin/python3", "-c", SUBREAPER_PROGRAM], env=ENVIRONMENT, stdout=log, stderr=log)
    assert_control(wait_until(lambda: run_virsh("list", check=False).returncode == 0, 30), "libvirtd did not start")


def fail_power_and_boot(cluster):
    descriptor = os.open(DISK_DIRECTORY, os.O_RDONLY)
    cluster.stop_daemon("agent", 0)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    kill_libvirt()
    for mount_point in (*BIND_MOUNTS.values(), DISK_DIRECTORY):
        is_unmounted = wait_until(lambda: run_program("umount", mount_point, check=False).returncode == 0, 10)
        assert_control(is_unmounted, f"mount_point={mount_point} is busy")
    shutil.rmtree(get_run_directory(0))
    boot_id_path = WORK_DIRECTORY / str(uuid.uuid4())
    boot_id_path.write_text(f"{boot_id_path.name}\n")
    run_program("mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id")
    mount_disk()
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    spawn_libvirt()


def start_and_write(name):
    run_virsh("start", name)
    assert_control(wait_until(lambda: "boot-id" in run_virsh("dumpxml", name).stdout, 10), "the run has no label")
    for command in (f"write -P {VALUE} {OFFSET} 512", "flush"):
        run_virsh("qemu-monitor-command", name, "--hmp",
                  f'qemu-io -d /machine/peripheral/ua-bootcache/virtio-backend "{command}"')
    assert_control(has_write(name), f"QEMU of name={name} did not write")


def has_write(name):
    client = Client(get_socket_path(0, name))
    data = client.read_bytes(OFFSET, SECTOR_SIZE)
    client.close()
    return data == bytes([VALUE]) * SECTOR_SIZE


def create_host():
    data_directory = DISK_DIRECTORY / "agent"
    install_hook(data_directory=data_directory)
    start_libvirt()
    kill_libvirt()
    create_ext4_image(DISK_IMAGE, 4 * GIB)
    mount_disk()
    spawn_libvirt()
    cluster = Cluster(1)
    cluster.data_directories["agent", 0] = data_directory
    cluster.publish_image(MIB)
    return cluster


def run_check():
    cluster = create_host()
    cluster.start_daemons()
    for name in ("control", "resumed"):
        define_domain(name, desktop=name)
        start_and_write(name)
        run_virsh("managedsave", name)
    start_and_write("control")
    run_program("sync", "--file-system", DISK_DIRECTORY)
    start_and_write("resumed")
    time.sleep(7)
    fail_power_and_boot(cluster)

    assert_control(not list(Path("/var/lib/libvirt/qemu/save").iterdir()), "a managed save image has reappeared")
    result = run_virsh("start", "control", check=False)
    assert_control(result.returncode == 0 and not has_write("control"), f"with a complete log: {result.stderr}")
    results = [run_virsh("start", "resumed", check=False)]
    if results[0].returncode != 0:
        results += [run_virsh("start", "resumed", check=False),
                    cluster.run_desktop_command(0, "reset", "resumed", check=False)]
    assert_property(results[0].returncode == 0 and not has_write("resumed"),
                    f"exit codes of start, start, reset: {[result.returncode for result in results]}: "
                    f"{results[0].stderr}")
    return "the guest powered on"
