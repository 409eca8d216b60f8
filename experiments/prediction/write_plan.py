"""Usage: write_plan.py IMAGE_PATH [DIRECTORY OLD_IMAGE OLD_BOOT_NUMBER] > PLAN_CSV

Write the predicted boot of a raw image as a trace for `bootcache image profile --trace`. The
prediction comes from the image alone, or from an earlier version's boot, translated by path.
"""

import sys

from evidence import list_boot_files, list_file_blocks, list_loader_blocks
from ext4 import FileSystem
from inheritance import translate_profile
from model import BLOCK_SIZE, load_boot


def main() -> None:
    file_system = FileSystem(sys.argv[1])
    if len(sys.argv) > 2:
        old = FileSystem(f"{sys.argv[2]}/{sys.argv[3]}.raw")
        plan = translate_profile(load_boot(*sys.argv[2:]).list_units(), old, file_system, True)
    else:
        files = list_boot_files(file_system, file_system.mount_time)
        plan = list_loader_blocks(file_system) + list_file_blocks(file_system, files)
    print("issue_us,complete_us,op,offset,length")
    for position, index in enumerate(dict.fromkeys(plan)):
        print(f"{position},{position},read,{index * BLOCK_SIZE},{BLOCK_SIZE}")


if __name__ == "__main__":
    main()
