#!/usr/bin/python3
"""Times the commands and a restart of a site that has many real agents and few nodes.

Usage: many_agents.py BINARY_DIRECTORY EMPTY_DIRECTORY AGENT_COUNT NODE_COUNT
Run it in a private network namespace, because it uses fixed loopback ports.
The nodes and the commands get the first core, and the agents the others.
"""

import os
import resource
import subprocess
import sys
import time
from pathlib import Path

BINARY = Path(sys.argv[1]).resolve() / "bootcache"
AGENT_COUNT, NODE_COUNT = int(sys.argv[3]), int(sys.argv[4])
CLUSTER = ["--repository", "repository", "--key-file", "key"]
CORES = sorted(os.sched_getaffinity(0))
VERSIONS = [f"image-{image}@{number}" for number in range(1, 11) for image in range(3)]


def run_command(*arguments: str, is_timed: bool = True) -> bool:
    start_time = time.monotonic()
    start_cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = subprocess.run([BINARY, *arguments, *CLUSTER], capture_output=True, text=True)
    if is_timed:
        cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu
        print(f"{' '.join(arguments[:3])}: {time.monotonic() - start_time:.1f} s, {cpu:.1f} CPU s,"
              f" exit code {result.returncode} {result.stderr[:300]}", flush=True)
    return result.returncode == 0


def start_daemons() -> list[subprocess.Popen[bytes]]:
    daemons = []
    for role, count in ("node", NODE_COUNT), ("agent", AGENT_COUNT):
        for index in range(count):
            sizes = ["--memory", "1GiB"] if role == "node" else ["--memory", "16MiB"]
            if role == "agent":
                sizes += ["--run-directory", f"run{index}"]
            with open(f"{role}{index}.log", "a") as log:
                daemons.append(subprocess.Popen(
                    [BINARY, role, "--name", f"host-{index}", "--data-directory", f"data{index}",
                     "--threads", "2", "--disk", "0", *sizes, *CLUSTER], stderr=log,
                    preexec_fn=lambda: os.sched_setaffinity(
                        0, CORES[1:] if role == "agent" else CORES[:1])))
    return daemons


def read_cpu_seconds(daemon: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{daemon.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def report_idle_load(daemons: list[subprocess.Popen[bytes]]) -> None:
    start_seconds = [read_cpu_seconds(daemon) for daemon in daemons]
    time.sleep(20)
    shares = [(read_cpu_seconds(d) - start) / 20 for d, start in zip(daemons, start_seconds)]
    rss_mib = int(Path(f"/proc/{daemons[0].pid}/statm").read_text().split()[1]) / 256
    print(f"idle: node {max(shares[:NODE_COUNT]):.1%} of a core and {rss_mib:.0f} MiB,"
          f" agent {sum(shares[NODE_COUNT:]) / AGENT_COUNT:.2%}", flush=True)


def run_site(is_restart: bool) -> None:
    start_time = time.monotonic()
    daemons = start_daemons()
    try:
        while not run_command("status") and time.monotonic() - start_time < 120:
            time.sleep(2)
        print(f"healthy after {time.monotonic() - start_time:.0f} s and"
              f" {sum(map(read_cpu_seconds, daemons)):.0f} CPU s", flush=True)
        report_idle_load(daemons)
        if is_restart:
            return
        run_command("status")
        run_command("image", "warm", *VERSIONS)
        run_command("image", "warm", "--check", *VERSIONS)
        run_command("image", "publish", "image-0", "disk.raw")
        run_command("image", "rollback", "image-0")
        run_command("host", "add", "late", "--agent", "127.0.0.1:9999")
        run_command("host", "remove", "late")
    finally:
        for daemon in daemons:
            daemon.kill()
        for daemon in daemons:
            daemon.wait()


def main() -> None:
    os.sched_setaffinity(0, CORES[:1])
    os.chdir(sys.argv[2])
    run_command("cluster", "init", "--array-reads-per-second", "15000")
    Path("trace.csv").write_text("issue_us,complete_us,op,offset,length\n0,1,read,0,4194304\n")
    for version in [*VERSIONS, None]:
        Path("disk.raw").write_bytes(os.urandom(65536) + bytes(range(256)) * 16384)
        if version:
            run_command("image", "publish", version.partition("@")[0], "disk.raw", is_timed=False)
            run_command("image", "profile", version, "--trace", "trace.csv", is_timed=False)
    start_time = time.monotonic()
    for index in range(AGENT_COUNT):
        node = ["--node", f"127.0.0.1:{10000 + index}"] if index < NODE_COUNT else []
        run_command("host", "add", f"host-{index}", "--agent", f"127.0.0.1:{20000 + index}", *node,
                    is_timed=index == AGENT_COUNT - 1)
    print(f"registered after {time.monotonic() - start_time:.0f} s", flush=True)
    run_site(is_restart=False)
    run_site(is_restart=True)


if __name__ == "__main__":
    main()
