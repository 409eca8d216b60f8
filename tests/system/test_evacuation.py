"""A host of three is evacuated and stopped while the other two serve a cold boot storm."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from clone_host import make_clone_host  # noqa: F401
from image_mount import requires_fuse, start_mounted_host  # noqa: F401
from processes import wait_until
from test_bench import BENCH, NO_ERRORS, run_bench, wait_for_uri

STORM_TIMEOUT_SECONDS = 600
STORM = ("--workload campus --hosts 2 --desktops 120 --images 2 --window 40s --think-time 9s "
         "--image-size 1GiB --application-size 256MiB --boot-size 48MiB").split()
RUNNING_GUESTS, BOOTING_GUESTS = ["alice", "bob"], ["carol", "dave"]
GUESTS = RUNNING_GUESTS + BOOTING_GUESTS


def count_storm_desktops(hosts):
    return min(host.agent.get_metric("bootcache_agent_connected_desktops") for host in hosts)


@requires_fuse
def test_running_and_booting_guests_leave_a_host_during_a_storm(
        cluster, make_clone_host):  # noqa: F811
    def evacuate_guest(name, destination):
        destination.clone_image("linux@1", name)
        source.migrate_domain(destination, name)
        job = destination.run_virsh("domjobinfo", name, "--completed")
        print(name, *re.findall("(?:Time elapsed|Total downtime): .*", job))

    array = cluster.spawn_process("storm-array", [
        BENCH, "array", *STORM, "--listen", "127.0.0.1:0", "--exempt-publisher",
        "--array-reads-per-second", 1500, "--repository", cluster.repository])
    run_bench("prepare", *STORM, "--repository", cluster.repository, "--key-file", cluster.key_file,
              "--array", wait_for_uri(array).removeprefix("nbd://"))
    source, *others = [make_clone_host() for _ in range(3)]
    destinations = dict(zip(GUESTS, others * 2))
    for name in GUESTS:
        source.define_domain("linux", name)
    consoles = {name: source.open_console(name) for name in GUESTS}
    for name in RUNNING_GUESTS:
        source.run_virsh("start", name)
    for name in RUNNING_GUESTS:
        source.check_guest(name)

    replays = [cluster.spawn_process(f"replay-{index}", [
        BENCH, "replay", *STORM, "--host-index", index, "--run-directory", host.agent.run_directory,
        "--output", cluster.directory / f"replay-{index}.json",
    ]) for index, host in enumerate(others)]
    wait_until(lambda: count_storm_desktops(others) >= 3, "the storm")
    cluster.run_command("host", "drain", source.agent.name)
    for name in BOOTING_GUESTS:
        source.run_virsh("start", name)
    with ThreadPoolExecutor() as executor:
        list(executor.map(evacuate_guest, GUESTS, destinations.values()))
    assert source.run_virsh("list", "--all", "--name").split() == []
    assert (source.agent.stop(), cluster.nodes[0].stop()) == (0, 0)
    assert all(replay.is_running() for replay in replays), "the storm ended first"

    for name, destination in destinations.items():
        destination.check_guest(name)
        assert consoles[name].find_matches("READY boot_count=") == [1]
    for index, replay in enumerate(replays):
        wait_until(lambda: not replay.is_running(), "the end of the storm", STORM_TIMEOUT_SECONDS)
        assert replay.wait_for_exit() == 0, replay.read_log()
        results = json.loads((cluster.directory / f"replay-{index}.json").read_text())
        assert results["replay"]["errors"] == NO_ERRORS
        print(replay.read_log())
