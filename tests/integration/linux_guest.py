"""A bootable disk image with Debian's kernel, and the console of a guest that runs it."""

import hashlib
import lzma
import re
import shutil
import struct
import subprocess
from pathlib import Path

from local_cluster import KIB, MIB, make_image_bytes
from processes import find_unpacked_file, wait_until

SECTOR_SIZE = 512
BOOT_OFFSET, BOOT_SIZE = MIB, 31 * MIB
ROOT_OFFSET, ROOT_SIZE = 32 * MIB, 48 * MIB
MODULES_IN_LOAD_ORDER = [
    "virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
    "virtio_blk",
]
GUEST_TIMEOUT_SECONDS = 600
# Loads the boot partition's first sector at 0x7c00. TCG does not see a vhost-user back end's
# writes, so it would run its old translation of that address unless the guest first clears it.
MASTER_BOOT_CODE = bytes.fromhex(
    "31c0 8ed8 8ec0 fc"  # ax = ds = es = 0; cld
    "be007c bf0006 b90002 f3a4 ea17060000"  # Copy this sector to 0x600, and continue there.
    "bf007c b90002 f3aa"  # Clear the original.
    "be2b06 b442 cd13 ea007c0000"  # Read with the address packet below, and jump to 0x7c00.
) + struct.pack("<HHIQ", 16, 1, 0x7C00, BOOT_OFFSET // SECTOR_SIZE)


def run_tool(*arguments, **options):
    return subprocess.check_output(list(map(str, arguments)), **options)


def read_kernel_module(name):
    path = find_unpacked_file(f"linux-image-*/**/{name}.ko*")
    return lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()


def build_initramfs(directory):
    (directory / "bin").mkdir(parents=True)
    (directory / "modules").mkdir()
    shutil.copy(find_unpacked_file("busybox-static/**/bin/busybox"), directory / "bin")
    (directory / "bin/sh").symlink_to("busybox")
    shutil.copy(Path(__file__).with_name("guest_init.sh"), directory / "init")
    (directory / "init").chmod(0o755)
    built_in_modules = find_unpacked_file("linux-image-*/**/modules.builtin").read_text()
    for index, name in enumerate(MODULES_IN_LOAD_ORDER):
        if f"/{name}.ko" not in built_in_modules:
            (directory / f"modules/{index}-{name}.ko").write_bytes(read_kernel_module(name))
    names = "\n".join(sorted(str(path.relative_to(directory)) for path in directory.rglob("*")))
    return run_tool("cpio", "-o", "-H", "newc", "--quiet", cwd=directory, input=names.encode())


def write_partition_table(image):
    sector = MASTER_BOOT_CODE.ljust(446, b"\0")
    partitions = [(0x80, 0x0E, BOOT_OFFSET, BOOT_SIZE), (0, 0x83, ROOT_OFFSET, ROOT_SIZE)]
    for flags, type_code, offset, size in partitions:
        sector += struct.pack(
            "<B3xB3xII", flags, type_code, offset // SECTOR_SIZE, size // SECTOR_SIZE
        )
    with image.open("wb") as file:
        file.write(sector.ljust(510, b"\0") + b"\x55\xaa")
        file.truncate(ROOT_OFFSET + ROOT_SIZE)


def write_guid_partition_table(image):
    with image.open("wb") as file:
        file.truncate(ROOT_OFFSET + ROOT_SIZE + MIB)
    partitions = [("uefi", BOOT_OFFSET, BOOT_SIZE), ("linux", ROOT_OFFSET, ROOT_SIZE)]
    script = "label: gpt\n" + "".join(
        f"{offset // SECTOR_SIZE},{size // SECTOR_SIZE},{type_name}\n"
        for type_name, offset, size in partitions
    )
    run_tool("/sbin/sfdisk", "--quiet", "--no-tell-kernel", image, input=script.encode())


def install_systemd_boot(partition, command_line):
    run_tool("mmd", "-i", partition, "::EFI", "::EFI/BOOT", "::loader", "::loader/entries")
    loader_path = find_unpacked_file("systemd-boot-efi/**/systemd-bootx64.efi")
    run_tool("mcopy", "-i", partition, loader_path, "::EFI/BOOT/BOOTX64.EFI")
    run_tool("mcopy", "-i", partition, "-", "::loader/entries/linux.conf",
             input=f"linux /vmlinuz\noptions {command_line}\n".encode())


def write_boot_partition(image, directory, firmware, kernel_arguments):
    command_line = f"initrd=initrd console=ttyS0 quiet no_timer_check {kernel_arguments}"
    files = {
        "vmlinuz": find_unpacked_file("linux-image-*/boot/vmlinuz-*").read_bytes(),
        "initrd": build_initramfs(directory),
    }
    if firmware == "bios":
        files["syslinux.cfg"] = f"default vmlinuz {command_line}\n".encode()
    partition = f"{image}@@{BOOT_OFFSET}"
    run_tool("mformat", "-i", partition, "-T", BOOT_SIZE // SECTOR_SIZE, "-h", 64, "-s", 32,
             "-H", BOOT_OFFSET // SECTOR_SIZE, "::")
    for name, content in files.items():
        run_tool("mcopy", "-i", partition, "-", f"::{name}", input=content)
    if firmware == "bios":
        run_tool("syslinux", "--install", "--offset", BOOT_OFFSET, image)
    else:
        install_systemd_boot(partition, command_line)


def write_root_partition(image, directory, version):
    directory.mkdir()
    (directory / "version").write_text(str(version))
    for index in range(64):
        content = make_image_bytes(256 * KIB, seed=f"{version}-{index}")
        (directory / f"base-{index}").write_bytes(content)
        checksum = hashlib.md5(content).hexdigest()
        (directory / f"base-{index}.md5").write_text(f"{checksum}  base-{index}\n")
    run_tool("/sbin/mkfs.ext4", "-q", "-F", "-d", directory, "-E", f"offset={ROOT_OFFSET}", image,
             f"{ROOT_SIZE // KIB}k")


def build_guest_image(output_directory, version, firmware="bios", kernel_arguments=""):
    """Return the path of a qcow2 image that runs guest_init.sh. Versions share no data file."""
    image = output_directory / f"guest-{version}.raw"
    (write_partition_table if firmware == "bios" else write_guid_partition_table)(image)
    write_boot_partition(image, image.with_suffix(".initramfs"), firmware, kernel_arguments)
    write_root_partition(image, image.with_suffix(".root"), version)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", image, image.with_suffix(".qcow2"))
    return image.with_suffix(".qcow2")


def publish_guest_image(cluster, version):
    cluster.run_command("image", "publish", "linux", build_guest_image(cluster.directory, version))


class GuestConsole:
    """The output that a guest appends to `path` from now on."""

    def __init__(self, path, wait=wait_until):
        self._path = path
        self._wait = wait
        path.touch()
        self._offset = path.stat().st_size

    def find_matches(self, pattern):
        text = self._path.read_bytes()[self._offset:].decode(errors="replace")
        assert not re.search("GUEST FAILED|I/O error|Kernel panic", text), text
        return [int(number) for number in re.findall(pattern + r"(\d+)\s", text)]

    def wait_for_boot(self):
        """Return the number of boots that the guest's disk has recorded."""
        return self._wait(
            lambda: self.find_matches("READY boot_count="), "the boot", GUEST_TIMEOUT_SECONDS
        )[0]

    def wait_for_verification(self):
        """Wait for a round that starts after this call. Return every version reported so far."""
        expected_count = len(self.find_matches(" version=")) + 2
        self._wait(lambda: len(self.find_matches(" version=")) >= expected_count,
                   "a verification round", GUEST_TIMEOUT_SECONDS)
        return set(self.find_matches(" version="))


def start_guest(cluster, desktop_id, *qemu_arguments):
    disk_arguments = cluster.run_json_command(
        "desktop", "config", desktop_id, "--format", "qemu", "--guest-memory", "256MiB"
    )["arguments"]
    console_path = cluster.directory / "console.log"
    qemu = cluster.spawn_process("qemu", [
        "qemu-system-x86_64", "-accel", "tcg", "-m", "256M", "-nodefaults", "-display", "none",
        "-chardev", f"file,id=console,path={console_path},append=on", "-serial", "chardev:console",
        *disk_arguments, *qemu_arguments,
    ])
    return qemu, GuestConsole(console_path, qemu.wait_while_running)
