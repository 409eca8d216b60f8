"""After a patch that nobody has booted, a host that reports its boot set as loaded has the files that boots read (NTFS).

The patch rewrites and moves every file, and changes the version number and the hash in each component's directory.
"""

import hashlib
import shutil

from common import WORK_DIRECTORY, run_program
from moved_files import check_patched_boot_set


def create_ntfs(partition, tree, generator):
    run_program("mkntfs", "--quiet", "--fast", "--force", "--partition-start", 2048, "--heads", 255, "--sectors-per-track", 63, partition)
    mount_point = WORK_DIRECTORY / "ntfs"
    mount_point.mkdir(exist_ok=True)
    run_program("ntfs-3g", "-o", "big_writes", partition, mount_point)
    files = sorted(path for path in tree.rglob("*") if path.is_file())
    generator.shuffle(files)
    for path in files:
        destination = mount_point / path.relative_to(tree)
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, destination)
    run_program("sync", "--file-system", mount_point)
    run_program("umount", mount_point)


def get_path(version, file_index):
    name = "".join(chr(ord("g") + int(digit)) for digit in f"{file_index:03}")
    component_hash = hashlib.sha256(f"{version}{name[:2]}".encode()).hexdigest()[:16]
    return f"Windows/WinSxS/amd64_{name[:2]}_31bf3856ad364e35_10.0.22621.{900 * version}_none_{component_hash}/{name}.dll"


def run_check():
    return check_patched_boot_set(create_ntfs, get_path, 0x07)
