"""Replays a boot's writes and flushes on a real agent over NBD, and counts the work of the file
system; see journal/overlay.md. MOUNT_DIRECTORY has an otherwise idle ext4 or XFS file system.

Usage: PYTHONPATH=tests/integration python3 replay_flushes.py TRACE MOUNT_DIRECTORY DESKTOP_COUNT
TEST_BINARY_DIRECTORY selects the build.
"""

import contextlib
import csv
import io
import multiprocessing
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from local_cluster import MIB, Cluster, connect_nbd, make_image_bytes

DISK_SIZE = 40 * 1024 * MIB


def read_counters(mount_directory: str) -> Counter[str]:
    arguments = ["findmnt", "--noheadings", "--output", "SOURCE,FSTYPE", mount_directory]
    device_path, type_name = subprocess.check_output(arguments, text=True).split()
    device = Path(device_path).name
    if type_name == "xfs":
        text = Path(f"/sys/fs/xfs/{device}/stats/stats").read_text()
        commit_count = re.findall(r"^log (\d+)", text, re.MULTILINE)[0]
    else:
        commit_count = Path(f"/proc/fs/jbd2/{device}-8/info").read_text().split()[0]
    fields = list(map(int, Path(f"/sys/block/{device}/stat").read_text().split()))
    return Counter(journal_commits=int(commit_count), device_flushes=fields[15],
                   device_writes=fields[4], written_kib=fields[6] // 2)


def replay_trace(trace_path: str, uri: str) -> Counter[str]:
    rows = csv.DictReader(subprocess.check_output(["zstdcat", trace_path], text=True).splitlines())
    payload = make_image_bytes(8 * MIB)
    totals: Counter[str] = Counter()
    with connect_nbd(uri) as handle:
        for row in rows:
            if row["op"] == "read":
                continue
            start_time = time.perf_counter_ns()
            if row["op"] == "write":
                handle.pwrite(payload[:int(row["length"])], int(row["offset"]))
            else:
                handle.flush()
            totals[f"{row['op']}_us"] += (time.perf_counter_ns() - start_time) // 1000
    return totals


def measure_boots(cluster: Cluster, trace_path: str, mount_directory: str,
                  desktop_count: int) -> Counter[str]:
    image_path = cluster.directory / "image.raw"
    with image_path.open("wb") as image_file:
        image_file.truncate(DISK_SIZE)
    cluster.run_command("image", "publish", "lab", image_path)
    with tempfile.TemporaryDirectory(dir=mount_directory) as data_directory:
        cluster.start_hosts(roles=["agent"], agent_options=["--data-directory", data_directory])
        jobs = [(trace_path, cluster.create_desktop(f"pc{index}", "lab"))
                for index in range(desktop_count)]
        subprocess.run(["sync", "--file-system", mount_directory], check=True)
        initial_counters = read_counters(mount_directory)
        with multiprocessing.Pool(desktop_count) as pool:
            totals: Counter[str] = sum(pool.starmap(replay_trace, jobs, chunksize=1), Counter())
        totals += read_counters(mount_directory) - initial_counters
        cluster.agents[0].stop()
    return totals


def main() -> None:
    trace_path, mount_directory, desktop_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        with contextlib.redirect_stdout(io.StringIO()):  # Cluster.close prints the logs.
            with contextlib.closing(Cluster(Path(directory))) as cluster:
                totals = measure_boots(cluster, trace_path, mount_directory, desktop_count)
    print(*(f"{name}={total / desktop_count:.0f}" for name, total in totals.items()))


if __name__ == "__main__":
    main()
