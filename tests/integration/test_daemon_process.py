"""Startup, shutdown, access rights and service manager support of `node` and `agent`."""

import os
import socket
import stat
import urllib.error
from pathlib import Path

import pytest

from local_cluster import BOOTCACHE, connect_nbd, make_image_bytes


@pytest.mark.parametrize("options, expected_code, expected_text", [
    (["--memory", "1MiB"], 2, "at least 8MiB"),
    (["--memory", "lots"], 2, "--memory"),
    (["--name", "../host1"], 2, "host name"),
    (["--name", "unknown"], 1, "host add"),
    (["--threads", "0"], 2, "positive integer"),
    (["--socket-group", "no-such-group"], 2, "does not exist"),
    (["--key-file", "{directory}/missing.key"], 2, "missing.key"),
    (["--repository", "{directory}/missing"], 1, "cluster init"),
    (["--run-directory", "{directory}/" + "x" * 110], 2, "too long"),
    (["--config", "{directory}/missing.toml"], 2, "missing.toml"),
    (["--config", "{directory}"], 2, "Is a directory"),
    (["--name", "HOST1"], 1, "registered as 'host1'"),
])
def test_invalid_agent_option_names_the_cause(cluster, options, expected_code, expected_text):
    [agent] = cluster.register_host(roles=["agent"])
    options = [option.format(directory=cluster.directory) for option in options]
    result = cluster.run_command(*agent.arguments[1:], *options, expected_code=expected_code)
    assert expected_text in result.stderr


@pytest.mark.parametrize("registered_names, name, expected_text", [
    (["hv1.example.org"], "hv1", "pass --name hv1.example.org"),
    (["HV1"], "hv1.example.org", "pass --name HV1"),
    (["hv1.a.example", "hv1.b.example"], "hv1", "as 'hv1.a.example' or 'hv1.b.example'"),
    (["hv10.example.org", "hv1.a.example"], "hv1.b.example", "host add hv1.b.example"),
])
def test_host_that_is_registered_with_or_without_its_domain_is_named(
    cluster, registered_names, name, expected_text
):
    [agent] = cluster.register_host(roles=["agent"])
    for registered_name in registered_names:
        address = cluster.reserve_port().address
        cluster.run_command("host", "add", registered_name, "--agent", address)
    for arguments in [agent.arguments[1:], ["diagnose"]]:
        result = cluster.run_command(*arguments, "--name", name, expected_code=1)
        assert expected_text in result.stdout + result.stderr


def test_second_agent_cannot_take_a_resource_of_the_first(cluster):
    cluster.start_hosts(1)
    image = make_image_bytes()
    cluster.publish_image("base", image)
    uri = cluster.create_desktop("desktop", "base")
    agent = cluster.agents[0]
    arguments = ["agent", "--name", "host1", "--data-directory", cluster.directory / "data",
                 "--run-directory", cluster.directory / "run"]
    for options, expected_text in [
        (["--data-directory", agent.data_directory], "in use by another bootcache process"),
        (["--run-directory", agent.run_directory], "in use by another bootcache process"),
        (["--metrics-listen", agent.metrics_port.address], "give --metrics-listen a free port"),
        ([], f"{agent.port.address}: Address already in use"),
    ]:
        assert expected_text in cluster.run_command(*arguments, *options, expected_code=1).stderr
    assert "desktop" in cluster.run_desktop_command("list").stdout
    with connect_nbd(uri) as disk:
        assert disk.pread(len(image), 0) == image


@pytest.mark.parametrize("options, expected_mode", [
    ([], 0o600), (["--socket-group", os.getegid()], 0o660),
])
def test_data_and_sockets_are_closed_to_other_users(cluster, options, expected_mode):
    cluster.start_hosts(1, agent_options=options)
    cluster.publish_image("base", make_image_bytes())
    desktop_socket = Path(cluster.create_desktop("desktop", "base").partition("socket=")[2])
    assert stat.S_IMODE(desktop_socket.stat().st_mode) == expected_mode
    sockets = {path for path in cluster.agents[0].run_directory.rglob("*") if path.is_socket()}
    assert {stat.S_IMODE(path.stat().st_mode) for path in sockets - {desktop_socket}} == {0o600}
    for daemon in cluster.nodes + cluster.agents:
        assert stat.S_IMODE(daemon.storage_directory.stat().st_mode) == 0o700


def test_daemon_waiting_for_the_array_is_live_but_not_ready_and_stops(cluster):
    cluster.start_array().pause()
    [node] = cluster.register_host(roles=["node"])
    node.spawn()
    node.wait_while_running(node.metrics_port.is_listening, "the metrics port")
    assert node.fetch_url("/health/live") == "live\n"
    with pytest.raises(urllib.error.HTTPError, match="503"):
        node.fetch_url("/health/ready")
    assert node.stop() == 0


def test_new_daemon_waits_for_an_array_that_refuses_connections(cluster):
    cluster.start_array().kill()
    [node] = cluster.register_host(roles=["node"])
    node.spawn()
    node.wait_for_log("waiting_for_array")
    cluster.array.start()
    node.wait_until_ready()
    assert cluster.run_json_command("status")["ready"]


def test_cluster_without_hosts_is_not_ready(cluster):
    assert "host add" in cluster.run_command("status", expected_code=1).stderr


def test_shutdown_timeout_ends_a_daemon_whose_disk_hangs(cluster):
    [node] = cluster.register_host(roles=["node"], node_options=["--shutdown-timeout", "200ms"])
    node.storage_directory.mkdir(parents=True)
    os.mkfifo(node.storage_directory / "catalog")  # Opening it blocks indefinitely.
    node.environment["TSAN_OPTIONS"] = "report_thread_leaks=0"  # The timeout abandons threads.
    node.spawn()
    node.wait_while_running(node.metrics_port.is_listening, "the metrics port")
    node.wait_while_running(lambda: node.is_blocked_in("wait_for_partner"), "a blocked thread")
    assert node.stop() == 1
    assert "shutdown timed out" in node.read_log()


def test_malformed_and_idle_http_clients_do_not_affect_others(cluster):
    cluster.start_hosts(1, roles=["node"])
    node = cluster.nodes[0]
    address = ("127.0.0.1", node.metrics_port.number)
    with socket.create_connection(address), socket.create_connection(address) as client:
        client.sendall(b"\0not HTTP\r\n\r\n")
        assert client.recv(1) == b""
        assert node.fetch_url("/health/ready") == "ready\n"
        assert node.get_metric("bootcache_build_info", role="node", host="host1") == 1
    with pytest.raises(urllib.error.HTTPError, match="404"):
        node.fetch_url("/unknown")


@pytest.mark.tmpfs
def test_agent_notifies_the_service_manager_and_stores_its_sockets(cluster):
    [agent] = cluster.register_host(roles=["agent"])
    cluster.publish_image("base", make_image_bytes())
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(cluster.directory / "notify"))
        manager.settimeout(120)

        def receive_notification(prefix):
            while True:
                message, descriptors, _, _ = socket.recv_fds(manager, 4096, 1)
                if message.startswith(prefix):
                    return [socket.socket(fileno=descriptor) for descriptor in descriptors]

        agent.environment.update(NOTIFY_SOCKET=manager.getsockname(), WATCHDOG_USEC="600000000")
        agent.start()
        receive_notification(b"WATCHDOG=1")
        receive_notification(b"READY=1")
        uri = cluster.create_desktop("desktop", "base")
        [listener] = receive_notification(b"FDSTORE=1")
        assert uri.endswith(listener.getsockname())
        cluster.run_desktop_command("delete", "desktop")
        receive_notification(b"FDSTOREREMOVE=1")
        assert agent.stop() == 0
        receive_notification(b"STOPPING=1")


@pytest.mark.tmpfs
def test_cluster_up_serves_desktops_and_keeps_them_for_the_next_run(cluster):
    directory = cluster.directory / "up"
    variables = {name: "" for name in cluster.environment if name.startswith("BOOTCACHE_")}
    arguments = [BOOTCACHE, "cluster", "up", "--hosts", 2, "--directory", directory]
    supervisor = cluster.spawn_process("up", arguments, variables)
    supervisor.wait_for_log("All 4 daemons are ready")
    assert str(directory / "host2/run") in supervisor.read_log()
    cluster.environment.update(variables, BOOTCACHE_CONFIG=str(directory / "client.toml"))
    cluster.publish_image("base", make_image_bytes())
    uri = cluster.run_command("desktop", "create", "desktop", "--image", "base").stdout.strip()
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
    assert supervisor.stop() == 0
    daemons = cluster.run_json_command("status", expected_code=1)["daemons"]
    assert [daemon["ready"] for daemon in daemons] == [False] * 4

    supervisor.spawn()
    supervisor.wait_for_log("are ready")
    with connect_nbd(uri) as disk:
        assert disk.pread(7, 0) == b"written"
    assert supervisor.stop() == 0


def test_cluster_up_refuses_a_repository_with_other_hosts(cluster):
    cluster.run_command("host", "add", "hv001", "--node", cluster.reserve_port().address)
    result = cluster.run_command("cluster", "up", "--directory", cluster.directory, expected_code=1)
    assert "hv001" in result.stderr
    assert "host1" not in cluster.run_command("host", "list").stdout


def test_debug_log_level_adds_connection_failover_and_desktop_events(cluster):
    cluster.publish_image("image", make_image_bytes())
    cluster.start_hosts(agent_options=["--log-level", "debug"])
    cluster.nodes[0].kill()
    with connect_nbd(cluster.create_desktop("desktop", "image")) as disk:
        disk.pread(1, 0)
    for event in ("peer_connecting", "peer_disconnected", "block_failover", "array_fallback",
                  "desktop_connected", "desktop_disconnected"):
        cluster.agents[0].wait_for_log(f" debug {event} ")


def test_diagnose_names_the_host_that_is_registered_in_another_letter_case(cluster):
    cluster.start_hosts()
    result = cluster.run_command("diagnose", "--name", "HOST1", expected_code=1)
    assert "registered as 'host1'" in result.stdout and "host add" not in result.stdout
