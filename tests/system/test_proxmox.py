"""The storage plugin under Proxmox VE's PVE::Storage, which must be installed, like the plugin.

The tests use a storage and a cluster of their own, and leave /etc/pve unchanged.
"""

import json
import os
import subprocess
from pathlib import Path

import pytest

from image_mount import get_image_path, start_mounted_host  # noqa: F401
from linux_guest import GuestConsole, publish_guest_image
from local_cluster import BOOTCACHE, MIB, make_image_bytes

pytestmark = pytest.mark.skipif(
    not Path("/usr/share/perl5/PVE/Storage.pm").exists(), reason="needs Proxmox VE's Perl modules")


@pytest.fixture
def call_storage(cluster, start_mounted_host):  # noqa: F811
    def call_function(function, *arguments, expected_error=None):
        result = subprocess.run(
            ["perl", "-T", Path(__file__).with_name("proxmox_storage.pl"),
             cluster.directory / "storage", function, json.dumps(arguments)],
            env=cluster.environment | {"PATH": f"{os.path.dirname(BOOTCACHE)}:/usr/sbin:/usr/bin"},
            capture_output=True, text=True)
        assert "BootcachePlugin" not in result.stderr, result.stderr
        if expected_error:
            assert result.returncode != 0 and expected_error in result.stderr, result.stderr
            return None
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout.splitlines()[-1])[0]

    start_mounted_host()
    return call_function


def list_volumes(call_storage):
    return [volume["volid"] for volume in call_storage("vdisk_list", "desktops")["desktops"]]


def boot_guest(cluster, path):
    """Return the number of boots that the disk has recorded. The options are Proxmox VE's."""
    console_path = cluster.directory / "console.log"
    console_path.unlink(missing_ok=True)
    qemu = cluster.spawn_process("qemu", [
        "qemu-system-x86_64", "-accel", "tcg", "-m", "256M", "-nodefaults", "-display", "none",
        "-serial", f"file:{console_path}",
        "-drive", f"file={path},if=virtio,format=qcow2,cache=none,aio=io_uring"])
    console = GuestConsole(console_path, qemu.wait_while_running)
    boot_count = console.wait_for_boot()
    assert console.wait_for_verification() == {1}
    assert qemu.stop() == 0
    return boot_count


def test_linked_clone_boots_rolls_back_and_keeps_its_base(cluster, call_storage):
    publish_guest_image(cluster, version=1)
    base = call_storage("vdisk_alloc", "desktops", 9000, "raw", "base-9000-linux@1.raw", 0)
    publish_guest_image(cluster, version=2)
    result = cluster.run_command("image", "prune", "linux", "--keep", 1)
    assert "base-9000-linux@1.raw" in result.stdout + result.stderr
    assert call_storage("volume_has_feature", "clone", base)
    assert not call_storage("volume_has_feature", "template", base)
    assert call_storage("volume_size_info", base) == 80 * MIB

    clone = call_storage("vdisk_clone", base, 101)
    assert clone == "desktops:9000/base-9000-linux@1.raw/101/vm-101-disk-0.qcow2"
    assert list_volumes(call_storage) == [base, clone]
    call_storage("activate_volumes", [clone])
    path = Path(call_storage("path", clone))
    call_storage("volume_snapshot", clone, "clean")
    assert boot_guest(cluster, path) == 1
    cluster.run_command("image", "publish", "linux", path)
    assert boot_guest(cluster, path) == 2
    call_storage("volume_snapshot_rollback", clone, "clean")
    assert boot_guest(cluster, path) == 1

    call_storage("vdisk_free", base, expected_error="still in use by linked clones")
    for volume in [clone, base]:
        call_storage("vdisk_free", volume)
    assert list_volumes(call_storage) == []
    assert get_image_path(cluster, "linux@1").exists()


def test_invalid_volume_is_refused_and_leaves_nothing(cluster, call_storage):
    cluster.publish_image("base", make_image_bytes())
    for name, size, error in [("base-9000-base@2.raw", 0, "cannot link base@2"),
                              ("base-9000-base@1.raw", 1024, "expected 0"),
                              ("base-9001-base@1.raw", 0, "expected 'base-9000-NAME"),
                              ("base-9000-../base@1.raw", 0, "expected 'base-9000-NAME"),
                              ("vm-9000-base@1.raw", 0, "expected 'base-9000-NAME")]:
        call_storage("vdisk_alloc", "desktops", 9000, "raw", name, size, expected_error=error)
    assert not list((cluster.directory / "storage/images").iterdir())
    assert call_storage("vdisk_alloc", "desktops", 101, None, None, 1024) == (
        "desktops:101/vm-101-disk-0.qcow2")


def test_clone_of_a_removed_version_is_not_activated(cluster, call_storage):
    for seed in range(2):
        cluster.publish_image("base", make_image_bytes(MIB, seed))
    base = call_storage("vdisk_alloc", "desktops", 9000, "raw", "base-9000-base@1.raw", 0)
    clone = call_storage("vdisk_clone", base, 101)
    for command in ["unpin", "remove"]:
        cluster.run_command("image", command, "base@1")
    call_storage("activate_volumes", [clone], expected_error="cannot open base@1")
    for volume in [clone, base]:
        call_storage("vdisk_free", volume)
