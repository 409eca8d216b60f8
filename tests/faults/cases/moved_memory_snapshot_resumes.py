"""A copy of a snapshot's memory is refused after a later write, also if libvirt's metadata and the original are gone.

The valid image, and a copy of it, must resume after any number of snapshots. Each snapshot lasts a second, as that of a
larger guest does, because a wrapper delays its compression.
"""

import re
import shutil
from pathlib import Path

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

OFFSET = 4096
MEMORY_PATH, SAVE_PATH = WORK_DIRECTORY / "guest.memory", WORK_DIRECTORY / "guest.save"


def delay_snapshots(host):
    home = Path(host.libvirt.variables["HOME"])
    (home / "gzip").write_text('#!/bin/sh\n[ "$1" != -c ] || sleep 1\nexec /bin/gzip "$@"\n')
    (home / "gzip").chmod(0o755)
    with (home / "config/libvirt/qemu.conf").open("a") as config:
        config.write('snapshot_image_format = "gzip"\n')
    host.restart_libvirtd()


def read_label(host):
    return re.search("<bootcache-run:run [^>]*>", host.run_virsh("dumpxml", "guest"))[0]


def take_snapshot(host):
    label = read_label(host)
    MEMORY_PATH.unlink(missing_ok=True)
    host.run_virsh("snapshot-create-as", "guest", "--no-metadata", "--memspec", f"file={MEMORY_PATH}",
                   "--diskspec", "vdb,snapshot=no")
    wait_until(lambda: read_label(host) != label, 10)


def run_check():
    host = add_host(create_cluster())
    host.add_second_desktop("second")
    delay_snapshots(host)
    host.start_clean_guest("second")
    for value, has_hook in ((0xA1, True), (0xB2, False)):
        for _ in range(2):
            take_snapshot(host)
        host.write_from_qemu(OFFSET, value)
        host.hook_path.chmod(0o755 if has_hook else 0o644)
        host.run_virsh("save", "guest", SAVE_PATH)
        host.hook_path.chmod(0o755)
        assert_control(wait_until(lambda: all(info["guest_state"] == "saved" for info in host.get_desktop_info()), 30),
                       f"{has_hook=}: the save was not reported")
        copy_path = shutil.copy(MEMORY_PATH, WORK_DIRECTORY / "copy")
        MEMORY_PATH.unlink()
        assert_property(host.try_virsh("restore", copy_path).returncode != 0, "the copy resumed on a newer disk")
        restore = host.try_virsh("restore", shutil.copy(SAVE_PATH, copy_path))
        assert_property(restore.returncode == 0, f"{has_hook=}: the valid image: {summarize_result(restore)}")
        assert_control(host.read_bytes(OFFSET, 1)[0] == value, "the write is lost")
    return "only the valid image resumed"
