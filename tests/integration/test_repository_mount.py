"""A repository mount that is missing, stale or hung."""

import os
import shutil
import signal
import urllib.error
from pathlib import Path

import pytest

from desktop_disk import read_disk
from fuse_mount import mount_repository
from local_cluster import BLOCK_SIZE, BOOTCACHE, connect_nbd, make_image_bytes
from processes import wait_until

OLD_CONTENT = make_image_bytes(seed=1)
NEW_CONTENT = make_image_bytes(seed=2)


@pytest.fixture
def mount(cluster):
    with mount_repository(cluster) as new_mount:
        yield new_mount


@pytest.fixture
def mount_link(cluster, mount):
    """The repository path of host1 in a cluster of three running hosts."""
    path = cluster.directory / "host1-repository"
    path.symlink_to(mount.path)
    cluster.publish_image("image", OLD_CONTENT)
    options = ["--repository", path]
    daemons = cluster.register_host(node_options=options, agent_options=options)
    cluster.start_hosts(2)
    for daemon in daemons:
        daemon.start()
    wait_until((cluster.agents[0].storage_directory / "catalog").exists)
    return path


def redirect_link(path, target_path):
    path.with_suffix(".new").symlink_to(target_path)
    path.with_suffix(".new").replace(path)


def inject_fault(cluster, mount, mount_link, fault):
    if fault == "hung":
        mount.start_hang()
        return
    directory = cluster.directory / fault
    if fault == "stale":
        shutil.copytree(cluster.repository, directory)
    else:
        directory.mkdir()
    redirect_link(mount_link, directory)


def fetch_readiness(daemon):
    try:
        return 200, daemon.fetch_url("/health/ready")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def list_unready_daemons(status):
    return [(entry["name"], entry["role"]) for entry in status["daemons"] if not entry["ready"]]


def list_child_pids(process):
    paths = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for path in paths for pid in path.read_text().split()]


@pytest.mark.parametrize("fault", ["missing", "stale", "hung"])
def test_host_boots_through_its_peers_and_is_named(cluster, mount, mount_link, fault):
    node, agent = cluster.nodes[0], cluster.agents[0]
    uri = cluster.create_desktop("desktop", "image")
    inject_fault(cluster, mount, mount_link, fault)

    cluster.publish_image("image", NEW_CONTENT)
    assert read_disk(uri) == NEW_CONTENT

    for daemon in (node, agent):
        wait_until(lambda: fetch_readiness(daemon)[0] == 503, "a failed readiness check")
        assert "host1 cannot read the repository" in fetch_readiness(daemon)[1]
    status = cluster.run_json_command("status", "--timeout", "60s", expected_code=1)
    assert list_unready_daemons(status) == [("host1", "node"), ("host1", "agent")]
    assert "degraded" in cluster.run_command("status", expected_code=1).stdout
    diagnosis = cluster.run_command("diagnose", "--name", "host1", expected_code=1)
    assert "host1: cannot read the repository" in diagnosis.stdout

    mount.end_hang()
    redirect_link(mount_link, mount.path)
    wait_until(lambda: cluster.run_command("status", expected_code=None).returncode == 0)
    assert fetch_readiness(agent)[0] == 200


@pytest.mark.parametrize("fault", ["missing", "stale", "hung"])
def test_restarted_agent_keeps_learning_changes(cluster, mount, mount_link, fault):
    agent = cluster.agents[0]
    inject_fault(cluster, mount, mount_link, fault)
    agent.restart()

    cluster.publish_image("other", NEW_CONTENT)

    expected_catalog = (cluster.repository / "catalog").read_bytes()
    wait_until(lambda: (agent.storage_directory / "catalog").read_bytes() == expected_catalog)
    assert read_disk(cluster.create_desktop("desktop", "other")) == NEW_CONTENT


@pytest.mark.parametrize("are_nodes_down", [False, True])
def test_hosts_that_share_a_stale_copy_boot_the_new_version(cluster, are_nodes_down):
    link = cluster.directory / "shared-mount"
    link.symlink_to(cluster.repository)
    cluster.publish_image("image", OLD_CONTENT)
    options = ["--repository", link]
    cluster.start_hosts(3, node_options=options, agent_options=options)
    cluster.start_hosts(1)
    for agent in cluster.agents:
        agent.restart()  # It has read every host's registration afterwards.
    for node in cluster.nodes if are_nodes_down else []:
        node.stop()

    for index, agent in enumerate(cluster.agents[:3] * 2):
        uri = cluster.create_desktop(f"desktop{index}", "image", agent=agent)
        stale_directory = cluster.directory / f"stale{index}"
        shutil.copytree(cluster.repository, stale_directory)
        redirect_link(link, stale_directory)
        size = (index + 1) * BLOCK_SIZE
        cluster.publish_image("image", NEW_CONTENT[:size])
        with connect_nbd(uri) as disk:
            assert disk.get_size() == size


def test_restored_backup_is_refused_until_cluster_restore(cluster):
    cluster.publish_image("image", OLD_CONTENT)
    cluster.start_hosts(2)
    daemons = cluster.nodes + cluster.agents
    shutil.copytree(cluster.repository, cluster.directory / "backup")
    cluster.publish_image("image", NEW_CONTENT)
    uri = cluster.create_desktop("desktop", "image")
    catalog = (cluster.repository / "catalog").read_bytes()
    for daemon in daemons:
        wait_until(lambda: (daemon.storage_directory / "catalog").read_bytes() == catalog)
        daemon.stop()
    shutil.rmtree(cluster.repository)
    (cluster.directory / "backup").rename(cluster.repository)
    for daemon in daemons:
        daemon.start()

    client = cluster.spawn_process("client", ["qemu-io", "-f", "raw", "-c", "read 0 512", uri])
    cluster.agents[0].wait_for_log("boot_waits_for_catalog")
    assert client.is_running()
    assert "bootcache cluster restore" in fetch_readiness(cluster.agents[0])[1]
    client.kill()

    cluster.run_command("cluster", "restore")
    for daemon in daemons:
        daemon.restart()
    assert read_disk(uri) == OLD_CONTENT
    cluster.run_command("status")


def test_mount_from_before_a_restore_supplies_no_version(cluster, mount, mount_link):
    agent = cluster.agents[0]
    shutil.copytree(cluster.repository, cluster.directory / "backup")
    cluster.publish_image("image", OLD_CONTENT[:BLOCK_SIZE])
    uri = cluster.create_desktop("desktop", "image")
    inject_fault(cluster, mount, mount_link, "stale")
    catalog = (cluster.repository / "catalog").read_bytes()
    local_copy_path = agent.storage_directory / "catalog"
    wait_until(lambda: local_copy_path.read_bytes() == catalog)
    shutil.rmtree(cluster.repository)
    (cluster.directory / "backup").rename(cluster.repository)
    cluster.run_command("cluster", "restore")
    cluster.publish_image("image", NEW_CONTENT)
    for daemon in cluster.nodes + cluster.agents:
        daemon.restart()

    client = cluster.spawn_process("client", ["qemu-io", "-f", "raw", "-c", "read 0 512", uri])
    wait_until(lambda: "boot_waits_for_catalog" in agent.read_log() or not client.is_running())
    assert client.is_running()
    assert "restored from a backup; restart" in fetch_readiness(agent)[1]
    client.kill()

    wait_until(lambda: local_copy_path.read_bytes() != catalog)
    agent.restart()
    assert read_disk(uri) == NEW_CONTENT
    assert "stale" in fetch_readiness(agent)[1]


def test_status_lists_the_daemons_while_its_repository_hangs(cluster, mount, mount_link):
    mount.start_hang()

    status = cluster.spawn_process("status", [BOOTCACHE, "status", "--repository", mount_link])

    assert status.wait_for_exit() == 1
    assert f"repository '{mount_link}' did not answer in 5 s" in status.read_log()
    for daemon in cluster.nodes + cluster.agents:
        assert daemon.port.address in status.read_log()


def test_read_only_commands_exit_while_their_repository_hangs(cluster, mount):
    commands = ["status", "diagnose", "stats", "host list", "image list", "image verify"]
    mount.start_hang()

    processes = [
        cluster.spawn_process(command, [BOOTCACHE, *command.split(), "--repository", mount.path])
        for command in commands
    ]

    for process in processes:
        assert process.wait_for_exit() == 1
        assert "did not answer" in process.read_log()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_agent_restarts_while_its_open_image_file_hangs(cluster, mount, signal_number):
    cluster.publish_image("image", OLD_CONTENT)
    [node] = cluster.register_host(roles=["node"])
    cluster.start_hosts(roles=["agent"], agent_options=["--repository", mount.path])
    [agent] = cluster.agents
    uri = cluster.create_desktop("desktop", "image")
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
        assert disk.pread(BLOCK_SIZE, BLOCK_SIZE) == OLD_CONTENT[BLOCK_SIZE:2 * BLOCK_SIZE]
    assert agent.get_metric("bootcache_cluster_fallback_reads_total") > 0

    mount.start_hang()
    agent.send_signal(signal_number)
    agent.wait_for_exit()
    node.start()
    agent.start()

    assert read_disk(uri) == b"written" + OLD_CONTENT[7:]


def test_reads_continue_after_the_file_server_is_killed(cluster):
    cluster.publish_image("image", OLD_CONTENT)
    cluster.start_hosts(roles=["agent"], agent_options=["--no-readahead"])
    [agent] = cluster.agents
    uri = cluster.create_desktop("desktop", "image")
    with connect_nbd(uri) as disk:
        assert disk.pread(BLOCK_SIZE, 0) == OLD_CONTENT[:BLOCK_SIZE]
        [file_server_pid] = list_child_pids(agent)

        os.kill(file_server_pid, signal.SIGKILL)

        assert disk.pread(len(OLD_CONTENT), 0) == OLD_CONTENT
