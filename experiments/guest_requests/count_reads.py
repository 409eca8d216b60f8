"""Counts a Linux guest's disk reads for each set of virtio-blk properties; see
journal/guest-requests.md. The guest runs programs from an ext4 copy of this machine's /usr.

Usage: PYTHONPATH=tests/integration python3 count_reads.py WORK_DIRECTORY PROPERTIES...
Each PROPERTIES argument is a list for QEMU's -device option, such as opt_io_size=131072.
The reads are also saved as WORK_DIRECTORY/PROPERTIES.iolog, for fio's --read_iolog.
"""

import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from linux_guest import SECTOR_SIZE, build_initramfs, run_tool
from local_cluster import KIB, MIB
from processes import find_unpacked_file

BLOCK_SIZE = 64 * KIB
PROGRAMS = [
    "bash", "python3", "perl", "git", "cmake", "ninja", "curl", "gpg", "tar", "xz", "zstd", "make",
    "gcc", "ld", "clang-19", "qemu-system-x86_64", "qemu-img", "virsh", "systemctl", "journalctl",
    "udevadm", "dbus-daemon", "perf", "fio", "strace", "apt-get", "dpkg", "ls", "grep", "sed",
]
DATA_DIRECTORIES = ["/usr/lib/python3.11", "/usr/share/mime", "/usr/lib/systemd/system"]
INIT_SCRIPT = """#!/bin/sh
/bin/busybox --install -s /bin
mkdir -p /dev /sys /disk
mount -t devtmpfs devtmpfs /dev
mount -t sysfs sysfs /sys
for module in /modules/*; do insmod "$module"; done
until [ -b /dev/vda ]; do sleep 0.1; done
mount -t ext4 -o ro /dev/vda /disk
mount -t devtmpfs devtmpfs /disk/dev
for path in /disk/usr/bin/*; do chroot /disk "${path#/disk}" --version >/dev/null 2>&1; done
chroot /disk /usr/bin/python3 -c 'import asyncio, argparse, json, logging, sqlite3, ssl'
find /disk/usr/share /disk/usr/lib/systemd -type f -print0 | xargs -0 cat >/dev/null
echo "read_ahead_kb=$(cat /sys/block/vda/queue/read_ahead_kb)"
poweroff -f
"""


def build_disk(work_directory: Path) -> None:
    root_directory = work_directory / "root"
    programs = [program for name in PROGRAMS if (program := Path("/usr/bin", name)).exists()]
    modules = list(Path(DATA_DIRECTORIES[0]).glob("lib-dynload/*.so"))
    dependencies = subprocess.run(["ldd", *programs, *modules], capture_output=True, text=True)
    for path in {*map(str, programs), *re.findall(r"(/\S+) \(0x", dependencies.stdout)}:
        destination = root_directory / path.lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, destination)
    (root_directory / "dev").mkdir()
    for path in DATA_DIRECTORIES:
        shutil.copytree(path, root_directory / path.lstrip("/"), symlinks=True)
    run_tool("/sbin/mkfs.ext4", "-qF", "-d", root_directory, work_directory / "disk.raw", "2G")


def build_initrd(work_directory: Path) -> None:
    """A later archive of an initrd replaces the files of an earlier one."""
    (work_directory / "init").write_text(INIT_SCRIPT)
    (work_directory / "init").chmod(0o755)
    (work_directory / "initrd").write_bytes(
        build_initramfs(work_directory / "initramfs")
        + run_tool("cpio", "-o", "-H", "newc", "--quiet", cwd=work_directory, input=b"init"))


def count_reads(work_directory: Path, properties: str) -> str:
    result = subprocess.run([
        "qemu-system-x86_64", "-accel", "tcg", "-m", "2G", "-cpu", "max", "-nodefaults",
        "-display", "none", "-serial", "stdio", "-trace", "virtio_blk_handle_read",
        "-kernel", find_unpacked_file("linux-image-*/boot/vmlinuz-*"), "-initrd", "initrd",
        "-append", "console=ttyS0 quiet no_timer_check",
        "-blockdev", "driver=file,node-name=disk,filename=disk.raw,read-only=on",
        "-device", f"virtio-blk-pci,drive=disk,{properties}",
    ], cwd=work_directory, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
    reads = [(int(sector) * SECTOR_SIZE, int(count) * SECTOR_SIZE)
             for sector, count in re.findall(r"sector (\d+) nsectors (\d+)", result.stderr)]
    (work_directory / f"{properties}.iolog").write_text(
        "fio version 2 iolog\ndisk add\ndisk open\n"
        + "".join(f"disk read {offset} {length}\n" for offset, length in reads))
    blocks = {index for offset, length in reads
              for index in range(offset // BLOCK_SIZE, (offset + length - 1) // BLOCK_SIZE + 1)}
    return (f"{properties}: {result.stdout.split()[0]} requests={len(reads)} "
            f"read_mib={sum(length for _, length in reads) / MIB:.1f} blocks={len(blocks)}")


def main() -> None:
    work_directory = Path(sys.argv[1])
    if not work_directory.exists():
        work_directory.mkdir()
        build_disk(work_directory)
        build_initrd(work_directory)
    with ThreadPoolExecutor(8) as executor:
        for line in executor.map(lambda text: count_reads(work_directory, text), sys.argv[2:]):
            print(line, flush=True)


if __name__ == "__main__":
    main()
