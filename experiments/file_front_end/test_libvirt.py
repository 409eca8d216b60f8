#!/usr/bin/python3
"""Saves, snapshots and migrates a TCG guest between two libvirt instances with separate mounts.

Usage: run_isolated test_libvirt.py DIRECTORY_FROM_BUILD_INITRAMFS
"""

import json
import os
import re
import shutil
import sys
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

from harness import (
    BUILD_DIRECTORY,
    IMAGE_NAME,
    IMAGE_PATH,
    WORK_DIRECTORY,
    run_command,
    start_process,
    try_command,
    wait_until,
)

GUEST_DIRECTORY = Path(sys.argv[1])
DIRECTORY = WORK_DIRECTORY / "libvirt"
MOUNT_POINT, DISK_DIRECTORY = DIRECTORY / "images", DIRECTORY / "disks"  # Private to each instance.
BASE_PATH, OVERLAY_PATH = MOUNT_POINT / IMAGE_NAME, DISK_DIRECTORY / "pc.qcow2"
INSTANCE_SCRIPT = """
hostname {name}
for path in /run /var/lib /var/log /var/cache /etc/libvirt /sys/fs/cgroup; do
  mount -t tmpfs tmpfs $path
done
mknod -m 0 {home}/no-kvm c 1 3; [ ! -e /dev/kvm ] || mount --bind {home}/no-kvm /dev/kvm
mount --bind {home}/disks {disks}
for name in passwd group hosts; do
  cp /etc/$name {home}; mount --bind {home}/$name /etc/$name
done
echo 127.0.0.1 host-a host-b >> /etc/hosts
echo libvirt-qemu:x:64055:64055::/:/bin/false >> /etc/passwd
echo libvirt-qemu:x:64055: >> /etc/group
printf 'stdio_handler="file"\\ncgroup_controllers=[]\\nsecurity_driver="none"\\n' >\
/etc/libvirt/qemu.conf
printf 'unix_sock_dir="{home}"\\nauth_unix_rw="none"\\nhost_uuid="{uuid}"\\n' >\
/etc/libvirt/libvirtd.conf
{server} {source} {mount_point} --log --threads=4 > {home}/server.log &
trap 'kill $(jobs -p); wait' TERM
libvirtd 2> {home}/libvirtd.log &
wait
"""
DOMAIN_XML = """<domain type='qemu'><name>pc</name>
<uuid>11111111-2222-3333-4444-555555555555</uuid>
<memory unit='MiB'>256</memory>
<os><type arch='x86_64' machine='pc'>hvm</type><kernel>{guest}/vmlinuz</kernel>
<initrd>{guest}/initramfs</initrd><cmdline>console=ttyS0 quiet run=check_disk</cmdline></os>
<devices><disk type='file'><driver name='qemu' {driver}/>
<source file='{path}'/><target dev='vda'/>{extra}</disk>
<serial type='file'><source path='{disks}/serial.log' append='on'/></serial>
<memballoon model='none'/></devices></domain>"""


def run_virsh(host: str, *arguments: object) -> str:
    return try_command(
        "virsh",
        "-q",
        "-c",
        f"qemu+unix:///system?socket={DIRECTORY / host}/libvirt-sock",
        *arguments,
    )


def reset_overlay(host: str, backing_path: object = BASE_PATH) -> None:
    run_command(
        "qemu-img",
        "create",
        "-q",
        "-u",
        "-f",
        "qcow2",
        "-F",
        "raw",
        "-b",
        backing_path,
        DIRECTORY / host / "disks/pc.qcow2",
        "40G",
    )


def start_domain(
    driver: str = "type='qcow2'", path: Path = OVERLAY_PATH, extra: str = ""
) -> tuple[str, list[str]]:
    """Returns virsh's result, and whether QEMU opened the image with O_DIRECT."""
    xml = DOMAIN_XML.format(
        guest=GUEST_DIRECTORY, driver=driver, path=path, extra=extra, disks=DISK_DIRECTORY
    )
    (DIRECTORY / "pc.xml").write_text(xml)
    result = run_virsh("a", "define", DIRECTORY / "pc.xml") + " " + run_virsh("a", "start", "pc")
    return (
        result,
        re.findall(
            r"^open .* uid=64055 (direct=.)", (DIRECTORY / "a/server.log").read_text(), re.M
        )[-1:],
    )


def get_next_check(host: str) -> str:
    """Returns the second complete line that check_disk prints from now on."""
    path = DIRECTORY / host / "disks/serial.log"
    offset = path.stat().st_size

    def find_lines() -> list[str]:
        return re.findall(r"check .*\n", path.read_bytes()[offset:].decode().replace("\r", ""))

    wait_until(lambda: len(find_lines()) >= 2, 120)
    return find_lines()[1].strip()


def migrate_domain(source: str, destination: str) -> str:
    return run_virsh(
        source,
        "migrate",
        "pc",
        "--live",
        "--copy-storage-inc",
        "--migrateuri",
        "tcp://127.0.0.1",
        f"qemu+unix:///system?socket={DIRECTORY / destination}/libvirt-sock",
    )


def report_step(label: str, host: str, *arguments: object) -> None:
    start_time = time.monotonic()
    print(
        f"{label}: {run_virsh(host, *arguments)} in {time.monotonic() - start_time:.1f} s",
        flush=True,
    )


with ExitStack() as stack:
    stack.callback(shutil.rmtree, DIRECTORY)
    for path in (
        MOUNT_POINT,
        DISK_DIRECTORY,
        DIRECTORY / "source",
        DIRECTORY / "a/disks",
        DIRECTORY / "b/disks",
    ):
        path.mkdir(parents=True)
    os.link(IMAGE_PATH, DIRECTORY / "source" / IMAGE_NAME)
    run_command("truncate", "-s", "40G", DIRECTORY / "source/gnome@2.raw")
    for host in "ab":
        (DIRECTORY / host / "disks").chmod(0o777)
        script = INSTANCE_SCRIPT.format(
            name=f"host-{host}",
            home=DIRECTORY / host,
            disks=DISK_DIRECTORY,
            uuid=uuid.uuid4(),
            server=BUILD_DIRECTORY / "image_server",
            source=DIRECTORY / "source",
            mount_point=MOUNT_POINT,
        )
        stack.enter_context(start_process("unshare", "--mount", "--uts", "bash", "-ec", script))
        wait_until(lambda: run_virsh(host, "list").startswith("exit=0"))
        stack.callback(run_virsh, host, "destroy", "pc")

    json_name = "json:" + json.dumps(
        {"file": {"driver": "file", "filename": str(BASE_PATH), "cache": {"direct": False}}}
    )
    for driver, backing_path in (
        ("", BASE_PATH),
        ("cache='none'", BASE_PATH),
        ("cache='none'", json_name),
    ):
        reset_overlay("a", backing_path)
        print(
            f"driver [{driver}], backing {str(backing_path)[:5]}:",
            *start_domain(f"type='qcow2' {driver}"),
        )
        print(
            "  ",
            re.findall(
                r"-blockdev (\S*gnome\S*)",
                run_virsh("a", "domxml-to-native", "qemu-argv", "--domain", "pc"),
            ),
        )
        run_virsh("a", "destroy", "pc")
    print("transient on the image:", *start_domain("type='raw'", BASE_PATH, "<transient/>"))
    run_virsh("a", "destroy", "pc")
    reset_overlay("a")
    for _ in range(2):
        print(
            "transient on an overlay:",
            *start_domain(extra="<transient/>"),
            get_next_check("a"),
            flush=True,
        )
        run_virsh("a", "destroy", "pc")

    print("start:", *start_domain("type='qcow2' io='io_uring'"), get_next_check("a"))
    for run_index in range(3):
        report_step("managedsave", "a", "managedsave", "pc")
        report_step("restore", "a", "start", "pc")
        print("  ", get_next_check("a"))
        report_step("snapshot", "a", "snapshot-create-as", "pc", "first")
        print("  ", [get_next_check("a") for _ in range(2)][-1])
        report_step("revert", "a", "snapshot-revert", "pc", "first")
        print("  ", get_next_check("a"))
        run_virsh("a", "snapshot-delete", "pc", "first")
    print("migration without an overlay at the destination:", migrate_domain("a", "b"))
    for source, destination in [("a", "b"), ("b", "a")] * 2:
        reset_overlay(destination)
        result = migrate_domain(source, destination)
        statistics_text = run_virsh(destination, "domjobinfo", "pc", "--completed")
        overlay_bytes = (DIRECTORY / destination / "disks/pc.qcow2").stat().st_blocks * 512
        print(
            f"migration {source} to {destination}:",
            result,
            get_next_check(destination),
            re.findall(r"(?:Time elapsed|Total downtime): \d+ ms", statistics_text),
            f"overlay_mb={overlay_bytes / 1e6:.1f}",
            flush=True,
        )
    backing_store = (
        f"<backingStore type='file'><format type='raw'/>"
        f"<source file='{BASE_PATH}'/><backingStore/></backingStore>"
    )
    for extra in "", backing_store:
        for host in "ab":
            run_virsh(host, "destroy", "pc")
        reset_overlay("a")
        reset_overlay("b", MOUNT_POINT / "gnome@2.raw")
        start_domain(extra=extra)
        get_next_check("a")
        print(
            "migration to an overlay on another version,",
            f"<backingStore> in the XML={bool(extra)}:",
            migrate_domain("a", "b"),
            get_next_check("b"),
        )
