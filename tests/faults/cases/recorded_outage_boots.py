"""With --outage-boots, no boot that starts after a successful publish, promotion, rollback or order gets an older version.

Boots and commands are recorded while mounts hang or fail, hosts are partitioned, moved, removed and added, and agents and
commands are paused and killed. One host has release 0.4.0, and one is remote. A version's size identifies it.
"""

import contextlib
import errno
import json
import os
import random
import signal
import subprocess
import time
from collections import Counter, namedtuple

from common import BLOCK_SIZE, assert_control, assert_property
from history_cluster import BINARY, RecordedCluster, get_array_slot, run_concurrently
from history_network import BridgedNetwork
from nbd_client import Client
from remote_site import list_daemons
from sectors import write_image

HOSTS = range(6)
OLD_HOST, REMOTE_HOST = 4, 5
VERSION_COUNT = 12
DURATION_S = int(os.environ["STORM_DURATION_S"])
SEED = int(os.environ.get("STORM_SEED", 1))
# `version` is the image's size in blocks, or None for a command that has changed nothing.
Operation = namedtuple("Operation", "desktop start_time end_time version is_successful detail")


class Storm:
    def __init__(self, cluster):
        self.cluster = cluster
        self.end_time = time.monotonic() + DURATION_S
        self.commands = []
        self.boots = []
        self.faults = []
        self.is_in_outage = False

    def is_running(self):
        return time.monotonic() < self.end_time

    def run_change(self, generator, desktop, version, *arguments):
        """Record a command, and pause one in five."""
        options = ("--repository", self.cluster.repository, "--key-file", self.cluster.key_file)
        start_time = time.monotonic()
        process = subprocess.Popen([BINARY, *map(str, arguments + options)], stdout=subprocess.PIPE,
                                   stderr=subprocess.PIPE, text=True)
        if generator.random() < 0.2:
            time.sleep(generator.uniform(0, 0.1))
            process.send_signal(signal.SIGSTOP)
            time.sleep(generator.uniform(0, 1.5))
            process.send_signal(signal.SIGCONT)
        output, error = process.communicate()
        is_successful = process.returncode == 0
        if version is None and output:
            version = json.loads(output)["size_bytes"] // BLOCK_SIZE
        self.commands.append(Operation(desktop, start_time, time.monotonic(), version, is_successful,
                                       (arguments[:2], error[-150:])))

    def change_versions(self):
        generator = random.Random(SEED)
        last_version = VERSION_COUNT
        while self.is_running():
            version, choice = generator.randint(1, VERSION_COUNT), generator.random()
            if choice < 0.15:
                last_version += 1
                source = self.cluster.directory / "source"
                write_image(source, last_version * BLOCK_SIZE)
                self.run_change(generator, "current", last_version, "image", "publish", "image", source)
            elif choice < 0.3:
                self.run_change(generator, "current", None, "image", "rollback", "image", "--json")
            else:
                self.run_change(generator, "current", version, "image", "promote", f"image@{version}")
            time.sleep(generator.uniform(0.2, 1))

    def give_orders(self):
        generator = random.Random(SEED + 1000)
        while self.is_running():
            version = generator.randint(1, VERSION_COUNT)
            self.run_change(generator, "labelled", version, "desktop", "reset", "--label", "B12", "--all-hosts",
                            "--image", f"image@{version}")
            time.sleep(generator.uniform(0.2, 1))

    def boot_repeatedly(self, host, desktop):
        while self.is_running():
            time.sleep(0.1)
            if self.cluster.run_desktop_command(host, "reset", desktop, "--force", check=False).returncode != 0:
                continue
            start_time, was_in_outage = time.monotonic(), self.is_in_outage
            with contextlib.suppress(OSError):
                client = Client(self.cluster.get_socket_path(host, desktop), 60)
                self.boots.append(Operation(desktop, start_time, time.monotonic(), client.size // BLOCK_SIZE, True,
                                            (host, was_in_outage and self.is_in_outage)))
                client.close()

    def set_mount_fault(self, hosts, **fields):
        for daemon in list_daemons(hosts):
            self.cluster.array.set_fields(get_array_slot(*daemon), **{"is_hung": 0, "error_number": 0, **fields})

    def inject_fault(self, generator, repairs, host):
        cluster = self.cluster
        kind = generator.choice(["pause", "restart", "partition", "remove", "move", "none"])
        if kind == "pause":
            for daemon in list_daemons([host]):
                cluster.processes[daemon].send_signal(signal.SIGSTOP)
                repairs.callback(cluster.processes[daemon].send_signal, signal.SIGCONT)
        elif kind == "restart":
            cluster.processes["agent", host].kill()
            start_daemon(cluster, "agent", host)
        elif kind == "partition":
            side = {host, generator.choice(HOSTS)}
            own, others = list_daemons(side), list_daemons(set(HOSTS) - side)
            for name, senders, receivers in ((f"a{host}", own, others), (f"b{host}", others, own)):
                cluster.network.drop_packets(name, senders, receivers)
                repairs.callback(cluster.network.restore_packets, name, receivers)
            for daemon in own:  # The commands cannot reach this side either.
                cluster.network.run_in_namespace(daemon, "nft", f"table inet c{host} {{ chain input {{ type filter hook "
                                                 "input priority 0; ip saddr 10.9.0.254 drop; }; }")
            repairs.callback(cluster.network.restore_packets, f"c{host}", own)
        elif kind == "remove":
            cluster.run_command("host", "remove", f"host{host}", "--force")
            repairs.callback(cluster.add_host, host, ("node", "agent"))
        elif kind == "move":
            cluster.run_command("host", "add", f"host{host}", "--site", generator.choice(["main", "main", "north"]))
        self.faults.append((time.monotonic(), kind, host))

    def inject_faults(self):
        generator = random.Random(SEED + 2000)
        while self.is_running():
            with contextlib.ExitStack() as repairs:
                fields = generator.choice([{"is_hung": 1}, {"error_number": errno.EIO}, {"error_number": errno.EIO}, {}])
                self.set_mount_fault(HOSTS, **fields)
                self.is_in_outage = bool(fields)
                self.faults.append((time.monotonic(), fields))
                for host in generator.sample(HOSTS, 2):
                    self.inject_fault(generator, repairs, host)
                time.sleep(generator.uniform(4, 14))
            self.is_in_outage = False
            self.set_mount_fault(HOSTS)
            time.sleep(generator.uniform(0, 2))
            for daemon, process in list(self.cluster.processes.items()):
                if process.poll() is not None:
                    print(f"{daemon=} exited with code {process.returncode}")
                    start_daemon(self.cluster, *daemon)


def start_daemon(cluster, role, host):
    cluster.start_daemon(role, host, os.environ["BINARY_0_4"] if host == OLD_HOST else None)


def list_permitted_versions(boot, commands):
    """Return the versions of the last success before the boot, and of all later commands that overlap or precede it."""
    commands = [command for command in commands if command.desktop == boot.desktop and command.start_time < boot.end_time]
    index = max(index for index, command in enumerate(commands)
                if command.is_successful and command.end_time < boot.start_time)
    return [command.version for command in commands[index:]]


def run_check():
    options = ["--memory", "32MiB", "--disk", "128MiB"]
    with RecordedCluster("outage", len(HOSTS), len(HOSTS), 15000, options, options, BridgedNetwork()) as cluster:
        for version in range(1, VERSION_COUNT + 1):
            cluster.publish_image(version * BLOCK_SIZE, options=["--staged"] if version < VERSION_COUNT else [])
        cluster.run_command("cluster", "init", "--outage-boots")
        cluster.run_command("host", "add", f"host{REMOTE_HOST}", "--site", "north")
        for daemon in list_daemons(HOSTS):
            start_daemon(cluster, *daemon)
        cluster.wait_until_ready()
        for host in HOSTS:
            cluster.create_desktop(host, "current")
            cluster.run_desktop_command(host, "create", "labelled", "--image", "image", "--label", "B12")
        cluster.run_command("desktop", "reset", "--label", "B12", "--all-hosts", "--image", "image@1")
        storm = Storm(cluster)
        storm.commands += [Operation("current", 0, 0, VERSION_COUNT, True, ()), Operation("labelled", 0, 0, 1, True, ())]
        run_concurrently([storm.change_versions, storm.give_orders, storm.inject_faults,
                          *(lambda host=host, desktop=desktop: storm.boot_repeatedly(host, desktop)
                            for host in HOSTS for desktop in ("current", "labelled"))])
    for event in sorted(storm.faults + [(command.start_time, command) for command in storm.commands], key=lambda e: e[0]):
        print(event)
    outdated_boots = [boot for boot in storm.boots if boot.version not in list_permitted_versions(boot, storm.commands)]
    for boot in outdated_boots:
        print("outdated", boot, list_permitted_versions(boot, storm.commands))
    summary = (f"boots={len(storm.boots)} outage_boots={dict(Counter(b.desktop for b in storm.boots if b.detail[1]))} "
               f"commands={dict(Counter(command.is_successful for command in storm.commands))} outdated={len(outdated_boots)}")
    assert_control(any(boot.detail[1] for boot in storm.boots), summary)
    assert_property(not outdated_boots, f"{summary}; first: {outdated_boots[:1]}")
    return summary
