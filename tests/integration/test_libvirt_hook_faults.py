"""The hook protocol survives other hooks, and an agent that is down or upgraded."""

import os
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BOOTCACHE
from processes import TIMEOUT_SECONDS, wait_until
from releases import get_release_program

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("operation", ["prepare", "start", "started"])
@pytest.mark.parametrize("other_hook_name", ["a-earlier", "z-later"])
def test_start_that_another_hook_fails_changes_nothing(cluster, host, operation, other_hook_name):
    def fail_start():
        path = host.write_other_hook(other_hook_name, f'[ "$2" != {operation} ]')
        host.get_virsh_error("start", "guest")
        path.unlink()
        assert host.has_write()

    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("managedsave", "guest")
    fail_start()
    host.run_virsh("start", "guest")
    host.run_virsh("destroy", "guest")
    fail_start()
    host.start_and_write()


def test_two_copies_of_the_hook_act_as_one(host):
    shutil.copy(host.hook_path, host.hook_path.with_suffix(".dpkg-dist"))
    host.start_and_write()
    host.wait_for_run_metadata()
    for _ in range(2):
        host.run_virsh("managedsave", "guest")
        host.run_virsh("start", "guest")
        assert host.has_write()
    host.run_virsh("destroy", "guest")
    host.start_and_write()


def test_save_while_the_agent_is_down_protects_the_disk(cluster, host):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    # QEMU needs the agent to flush its disk, so only the hook misses the agent.
    hook = host.hook_path.read_text()
    host.hook_path.write_text(hook.replace(" -- ", f" --run-directory {cluster.directory} -- "))
    host.run_virsh("save", "guest", path)
    host.hook_path.write_text(hook)
    host.agent.restart()
    assert "--force" in host.run_desktop_command("reset", "guest", expected_code=1).stderr
    assert "--force" in host.get_virsh_error("start", "guest")
    host.run_virsh("restore", path)
    assert host.has_write()


@pytest.mark.parametrize("operation", "restore prepare start started stopped release".split())
@pytest.mark.parametrize("old_release", [None, "0.4.0"])
def test_agent_is_killed_or_upgraded_before_a_hook_call(cluster, make_host, operation, old_release):
    def run_with_restart(*arguments):
        """An earlier hook pauses the call until the test has killed the agent."""
        os.mkfifo(fifo_path)
        with ThreadPoolExecutor() as pool:
            command = pool.submit(host.run_virsh, *arguments, "guest")
            wait_until(lambda: command.done() or paused_path.exists(), "the hook call")
            if paused_path.exists():
                with fifo_path.open("w"):
                    host.agent.kill()
                host.agent.arguments[0] = BOOTCACHE
                host.agent.start()
            command.result()
        fifo_path.unlink()
        paused_path.unlink(missing_ok=True)

    host = make_host(program=get_release_program(old_release) if old_release else BOOTCACHE)
    fifo_path, paused_path = cluster.directory / "fifo", cluster.directory / "paused"
    host.write_other_hook("a-earlier", f"""
        if [ "$2" = {operation} ] && [ -p {fifo_path} ]; then
          touch {paused_path}; cat {fifo_path}
        fi""")
    host.start_and_write()
    host.wait_for_run_metadata()
    run_with_restart("managedsave")
    assert "--force" in host.run_desktop_command("reset", "guest", expected_code=1).stderr
    run_with_restart("start")
    assert host.has_write()
    run_with_restart("destroy")
    assert host.has_write()
    run_with_restart("start")
    assert not host.has_write()


def test_qemu_opens_its_disk_although_the_agent_is_down(cluster, host):
    host.define_domain(host.make_command_line_xml())
    host.start_and_write()
    host.run_virsh("destroy", "guest")
    fifo_path = cluster.directory / "fifo"
    os.mkfifo(fifo_path)
    host.write_other_hook("z-later", f'[ "$2" != start ] || cat {fifo_path}')
    with ThreadPoolExecutor() as pool, socket.socket(socket.AF_UNIX) as listener:
        start = pool.submit(host.run_virsh, "start", "guest")
        with fifo_path.open("w"):
            host.agent.kill()
            # Stands in for an agent that is killed during QEMU's handshake.
            socket_path = host.agent.run_directory / "guest.sock"
            socket_path.unlink()
            listener.bind(str(socket_path))
            listener.listen()
        listener.settimeout(TIMEOUT_SECONDS)
        listener.accept()[0].close()
        listener.close()
        host.agent.start()
        start.result()
    assert not host.has_write()
