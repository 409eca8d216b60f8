"""QEMU's NBD client, with the settings of `desktop config`, through an outage of the agent."""

import contextlib
import subprocess
import time

import pytest

from local_cluster import MIB
from processes import TIMEOUT_SECONDS

DESKTOP_IDS = [f"d{index}" for index in range(40)]


@contextlib.contextmanager
def start_qemu_io(cluster, desktop_id):
    arguments = cluster.run_json_command(
        "desktop", "config", desktop_id, "--format", "qemu")["arguments"]
    options = arguments[arguments.index("-blockdev") + 1]
    with subprocess.Popen(
        ["timeout", str(2 * TIMEOUT_SECONDS), "qemu-io", "--cache=writeback", "--image-opts",
         options],
        text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    ) as client:
        try:
            yield client
        finally:
            client.terminate()


def send_command(clients, command):
    for index, client in enumerate(clients):
        print(command.format(pattern=index + 10), file=client.stdin, flush=True)


def expect_reply(clients, expected_text):
    """An error or a pattern mismatch would be the first line of the reply."""
    for client in clients:
        assert expected_text in client.stdout.readline()
        client.stdout.readline()  # The timing line.


@pytest.mark.parametrize("outage_seconds", [1, pytest.param(45, marks=pytest.mark.release_only)])
def test_qemu_keeps_its_version_and_unflushed_writes_through_sigkill(cluster, outage_seconds):
    cluster.publish_image("pattern", b"\x01" * MIB)
    cluster.start_hosts()
    cluster.run_desktop_command("create", *DESKTOP_IDS, "--image", "pattern")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(start_qemu_io(cluster, name)) for name in DESKTOP_IDS]
        send_command(clients, "write -P {pattern} 0 4096")
        expect_reply(clients, "wrote 4096/4096")

        cluster.agents[0].kill()
        cluster.publish_image("pattern", b"\x02" * MIB)
        send_command(clients, "read -P {pattern} 0 4096")
        time.sleep(outage_seconds)
        cluster.agents[0].start()

        expect_reply(clients, "read 4096/4096")
        send_command(clients, "read -P 1 4096 131072")
        expect_reply(clients, "read 131072/131072")


@pytest.mark.parametrize("program, version_line, options, expected_option", [
    ("qemu-system-x86_64", "QEMU emulator version 7.2.22 (Debian 1:7.2)", [], "reconnect=1"),
    ("qemu-system-x86_64", "QEMU emulator version 10.2.0", [], "reconnect-ms=100"),
    ("qemu-img", "qemu-img version 10.2.0", [], "reconnect-ms=100"),
    ("qemu-img", "qemu-img version 10.2.0", ["--target-version", "7.2"], "reconnect=1"),
])
def test_vhost_user_arguments_have_the_syntax_of_the_installed_qemu(
    cluster, program, version_line, options, expected_option
):
    cluster.publish_image("pattern", b"\x01" * MIB)
    cluster.start_hosts()
    cluster.create_desktop("desktop", "pattern", "--frontend", "vhost-user")
    (cluster.directory / program).write_text(f"#!/bin/sh\necho '{version_line}'\n")
    (cluster.directory / program).chmod(0o755)
    arguments = cluster.run_json_command(
        "desktop", "config", "desktop", "--format", "qemu", *options,
        variables={"PATH": str(cluster.directory)},
    )["arguments"]
    assert arguments[arguments.index("-chardev") + 1].endswith(f",{expected_option}")
