"""Usage: loader_reads.py QEMU_ARGUMENT...

Count the reads of the drive with id=disk until it has been idle for IDLE_SECONDS. Under TCG,
the kernel computes for longer than that before its own first read.
"""

import json
import subprocess
import sys
import time
from typing import Any

IDLE_SECONDS = 15


def execute_command(guest: subprocess.Popen[str], command: str) -> Any:
    assert guest.stdout
    print(json.dumps({"execute": command}), file=guest.stdin, flush=True)
    while "return" not in (response := json.loads(guest.stdout.readline())):
        pass
    return response["return"]


def main() -> None:
    command = [
        "qemu-system-x86_64",
        "-machine",
        "q35",
        "-accel",
        "tcg",
        "-m",
        "1024",
        "-nic",
        "none",
        "-display",
        "none",
        "-qmp",
        "stdio",
        *sys.argv[1:],
    ]
    with subprocess.Popen(
        command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as guest:
        try:
            execute_command(guest, "qmp_capabilities")
            read_count, change_time = 0, time.monotonic()
            while time.monotonic() - change_time < IDLE_SECONDS:
                time.sleep(0.2)
                devices = execute_command(guest, "query-blockstats")
                (statistics,) = (
                    device["stats"] for device in devices if device["device"] == "disk"
                )
                if statistics["rd_operations"] != read_count:
                    read_count, change_time = statistics["rd_operations"], time.monotonic()
            print(f"{read_count} reads, {statistics['rd_bytes'] / 1e6:.1f} MB")
        finally:
            guest.terminate()


if __name__ == "__main__":
    main()
