"""Usage: replay_boot.py NBD_URI DIRECTORY IMAGE BOOT_NUMBER

Replay a boot's reads serially with 10 s of think time, and print the boot time.
"""

import sys
import time

import nbd

from model import THINK_SECONDS, load_boot

SLOW_READ_SECONDS = 0.002


def main() -> None:
    boot, connection = load_boot(*sys.argv[2:]), nbd.NBD()
    connection.connect_uri(sys.argv[1])
    latencies, remaining_think_seconds = [], 0.0
    for think_seconds, offset, length in zip(
        map(float, boot.think_seconds), map(int, boot.offsets), map(int, boot.lengths)
    ):
        start_time = time.monotonic()
        remaining_think_seconds += think_seconds
        if remaining_think_seconds > 0:
            time.sleep(remaining_think_seconds)
        issue_time = time.monotonic()
        remaining_think_seconds -= issue_time - start_time
        connection.pread(length, offset)
        latencies.append(time.monotonic() - issue_time)
    # The kernel's first request is the 4,096-byte read of the partition table.
    loader_count = list(zip(boot.offsets, boot.lengths)).index((0, 4096))
    print(
        f"{THINK_SECONDS + sum(latencies):.2f} s,",
        f"{sum(latency > SLOW_READ_SECONDS for latency in latencies)} reads over 2 ms,",
        f"{sum(latencies[:loader_count]):.2f} s of I/O wait in the boot loader",
    )


if __name__ == "__main__":
    main()
