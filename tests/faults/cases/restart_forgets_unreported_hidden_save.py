"""A hidden guest's saved disk stays unchanged if the agent restarts between QEMU's exit and the hook's report.

Another hook delays that report until a tool has tried to write and `desktop reset` has run. The domain is transient, so
libvirt's files do not show the save.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from libvirt_site import create_cluster
from lifecycle_site import LifecycleHost

OFFSET, GUEST_VALUE, TOOL_VALUE = 4096, 0xA1, 0xB2
STOP_PATH, CONTINUE_PATH, SAVE_PATH = (WORK_DIRECTORY / name for name in ("stopped", "continue", "guest.save"))


def read_client_list(agent):
    try:
        return (agent.run_directory / "guest.clients").read_bytes()
    except FileNotFoundError:
        return None


def restart_hidden_agent(agent):
    # unshare ignores SIGTERM, and exits after its child.
    os.kill(int(Path(f"/proc/{agent.pid}/task/{agent.pid}/children").read_text()), signal.SIGTERM)
    agent.wait_for_exit()
    agent.start()


def run_check():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    agent.start()
    host = LifecycleHost(cluster)
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    host.run_virsh("undefine", "guest")
    host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; '
                                         f'until [ -e {CONTINUE_PATH} ]; do sleep 0.1; done; fi')
    connected_clients = read_client_list(agent)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "save", "guest", SAVE_PATH)
        try:
            assert_control(wait_until(STOP_PATH.exists, 30), "libvirt did not call the other hook")
            assert_control(wait_until(lambda: read_client_list(agent) != connected_clients, 30),
                           "the agent did not store the guest's disconnect")
            restart_hidden_agent(agent)
            run_program("qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri, check=False)
            host.run_desktop_command("reset", "guest", expected_code=None, variables=host.libvirt.variables)
        finally:
            CONTINUE_PATH.touch()
        save.result()
    assert_property(host.try_virsh("restore", SAVE_PATH).returncode == 0, "the guest did not resume")
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE, "the tool changed the saved disk")
    host.write_from_qemu(OFFSET, GUEST_VALUE + 1)
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE + 1, "the resumed guest cannot write")
    return "the guest resumed on its own disk"
