"""`image profile --record` boots real guests in QEMU."""

import os
import pwd
import re
import shutil
from pathlib import Path

import pytest

from linux_guest import BOOT_OFFSET, GUEST_TIMEOUT_SECONDS, build_guest_image, run_tool, start_guest
from local_cluster import BLOCK_SIZE, BOOTCACHE, MIB
from processes import find_unpacked_file, wait_until

GUEST_OPTIONS = ["--record", "--guest-memory", "256MiB"]
TCG_OPTIONS = [*GUEST_OPTIONS, "--accelerator", "tcg"]
# The kernel, and the 30 files that the guest reads.
MIN_BOOT_BLOCK_COUNT = (10 * MIB + 30 * MIB // 4) // BLOCK_SIZE


def run_recording(cluster, *arguments, **options):
    return cluster.run_command("image", *arguments, timeout=GUEST_TIMEOUT_SECONDS, **options)


def get_stored_block_count(output):
    return int(re.search(r"Stored a profile of (\d+) blocks", output)[1])


def has_profile(cluster):
    return cluster.run_json_command("image", "list")[0]["has_profile"]


def make_boot_sector(code):
    return code.ljust(510, b"\0") + b"\x55\xaa"


@pytest.mark.parametrize("firmware", ["bios", "uefi"])
def test_recorded_profile_serves_the_next_boot_on_another_host(cluster, firmware):
    image = build_guest_image(cluster.directory, 1, firmware, "after_boot=poweroff")
    cluster.run_command("image", "publish", "linux", image)
    result = run_recording(cluster, "profile", "linux", *TCG_OPTIONS)
    assert f"with {firmware.upper()}" in result.stderr and "Warning" not in result.stderr
    block_count = get_stored_block_count(result.stdout)
    assert block_count >= MIN_BOOT_BLOCK_COUNT
    cluster.run_command("image", "verify", "linux")

    cluster.start_hosts(1, agent_options=["--no-readahead"])
    cluster.create_desktop("guest", "linux")
    firmware_arguments = ["-bios", "/usr/share/ovmf/OVMF.fd"] if firmware == "uefi" else []
    qemu, console = start_guest(cluster, "guest", *firmware_arguments)
    assert console.wait_for_boot() == 1  # The recording's writes were discarded.
    qemu.wait_for_exit()
    prefetch_count = cluster.agents[0].get_metric("bootcache_agent_prefetches_total")
    print(f"block_count={block_count} prefetch_count={prefetch_count}")
    assert prefetch_count >= 0.75 * block_count


def test_publish_records_until_the_disk_is_idle(cluster):
    image = build_guest_image(cluster.directory, 1, kernel_arguments="after_boot=idle")
    result = run_recording(cluster, "publish", "linux", image, *TCG_OPTIONS, "--idle-time", "15s")
    assert "idle for" in result.stderr
    assert get_stored_block_count(result.stderr) >= MIN_BOOT_BLOCK_COUNT
    assert has_profile(cluster)


@pytest.mark.parametrize("content, options, expected_message", [
    (b"data", [], "does not boot with --firmware bios: the guest printed 'No bootable device'"),
    (b"data", ["--firmware", "uefi"], "does not boot with --firmware uefi"),
    (make_boot_sector(b"\xf4\xeb\xfd"), ["--idle-time", "1s"], "stopped after reading"),
    (make_boot_sector(b"\xf4\xeb\xfd"), ["--timeout", "1s"], "not idle within --timeout 1s"),
], ids=["no-boot-sector", "no-efi-partition", "halt", "timeout"])
def test_failed_boot_stores_nothing(cluster, content, options, expected_message):
    temporary_directory = cluster.directory / "a,b"
    temporary_directory.mkdir()
    cluster.environment["TMPDIR"] = str(temporary_directory)
    cluster.publish_image("linux", content.ljust(4 * MIB, b"\1"))
    result = run_recording(cluster, "profile", "linux", *GUEST_OPTIONS, *options, expected_code=1)
    assert expected_message in result.stderr
    assert not has_profile(cluster)
    assert not os.listdir(temporary_directory)


def test_kernel_panic_is_reported_and_the_version_stays_published(cluster):
    image = build_guest_image(cluster.directory, 1, kernel_arguments="rdinit=/missing")
    result = run_recording(cluster, "publish", "linux", image, *TCG_OPTIONS, expected_code=1)
    assert "Published linux@1" in result.stdout
    assert "the guest printed 'Kernel panic'" in result.stderr
    assert not has_profile(cluster)


@pytest.mark.parametrize("configuration, expected_message", [
    ("", "the guest printed 'grub> '"),
    ("terminal_output --remove console; terminal_output cbmemc; sleep 3600", "waits at a prompt"),
], ids=["prompt", "silent"])
def test_boot_that_stops_in_grub_stores_nothing(cluster, configuration, expected_message):
    image = build_guest_image(cluster.directory, 1, "uefi").with_suffix(".raw")
    partition = f"{image}@@{BOOT_OFFSET}"
    grub_path = find_unpacked_file("grub-efi-amd64-signed/**/grubx64.efi.signed")
    run_tool("mcopy", "-o", "-i", partition, grub_path, "::EFI/BOOT/BOOTX64.EFI")
    run_tool("mcopy", "-i", partition, "-", "::EFI/BOOT/grub.cfg", input=configuration.encode())
    cluster.run_command("image", "publish", "linux", image)
    result = run_recording(cluster, "profile", "linux", *TCG_OPTIONS, "--idle-time", "10s",
                           expected_code=1)
    assert expected_message in result.stderr
    assert not has_profile(cluster)


def test_qemu_is_confined_and_exits_with_the_command(cluster):
    def find_qemu_status():
        for path in Path("/proc").glob("[0-9]*/status"):
            status = read_status(path)
            if f"PPid:\t{command.pid}\n" in status and "Name:\tqemu-system" in status:
                return (path, status) if "Seccomp:\t2" in status else None
        return None

    def read_status(path):
        try:
            return path.read_text()
        except OSError:
            return ""

    cluster.publish_image("linux", make_boot_sector(b"\xf4\xeb\xfd").ljust(MIB, b"\1"))
    command = cluster.spawn_process(
        "record", [BOOTCACHE, "image", "profile", "linux", *TCG_OPTIONS, "--idle-time", "10m"])
    path, status = command.wait_while_running(find_qemu_status, "a QEMU with a system call filter")
    expected_user = os.geteuid() or pwd.getpwnam("nobody").pw_uid
    assert re.search(r"Uid:(.*)", status)[1].split() == [str(expected_user)] * 4
    assert re.search(r"CapPrm:\t0+\n", status)
    command.kill()
    wait_until(lambda: not re.search(r"State:\t[^ZX]", read_status(path)), "QEMU to exit")


def test_failure_of_kvm_falls_back_to_tcg(cluster):
    wrapper_path = cluster.directory / "qemu-system-x86_64"
    wrapper_path.write_text(f"""#!/bin/sh
case "$*" in *"-accel kvm"*) echo "failed to initialize kvm" >&2; exit 1;; esac
exec {shutil.which("qemu-system-x86_64")} "$@"
""")
    wrapper_path.chmod(0o755)
    cluster.directory.chmod(0o711)  # QEMU runs as nobody.
    cluster.environment["PATH"] = f"{cluster.directory}:{os.environ['PATH']}"
    cluster.publish_image("linux", b"\1" * MIB)
    result = run_recording(cluster, "profile", "linux", *GUEST_OPTIONS, expected_code=1)
    assert "failed to initialize kvm" in result.stderr
    assert "No bootable device" in result.stderr
