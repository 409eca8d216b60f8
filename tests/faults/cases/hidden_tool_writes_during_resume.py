"""A saved guest resumes on its own disk after a tool has tried to write between "prepare" and QEMU's open.

The agent's PID namespace hides both processes. The tool runs in another hook.
"""

from common import WORK_DIRECTORY, assert_control, assert_property
from hidden_tool_writes_during_start import GUEST_VALUE, OFFSET, TOOL_VALUE
from libvirt_site import create_cluster
from lifecycle_site import LifecycleHost

OUTPUT_PATH = WORK_DIRECTORY / "tool-output"


def run_check():
    cluster = create_cluster()
    [agent] = cluster.register_host(roles=["agent"])
    agent.arguments[:0] = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    agent.start()
    host = LifecycleHost(cluster)
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    host.run_virsh("managedsave", "guest")
    command = f"qemu-io -f raw -c 'read 0 512' -c 'write -P {TOOL_VALUE} {OFFSET} 512' '{host.uri}'"
    host.write_other_hook("z-tool", f'if [ "$2" = prepare ]; then {command} >{OUTPUT_PATH} 2>&1 || true; fi')
    result = host.try_virsh("start", "guest")
    output = OUTPUT_PATH.read_text()
    assert_control("read 512/512" in output, f"the tool cannot read: {output}")
    assert_property(result.returncode == 0, f"the guest did not resume after the tool's {output=}")
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE, "the tool changed the saved disk")
    host.write_from_qemu(OFFSET, GUEST_VALUE + 1)
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE + 1, "the resumed guest cannot write")
    return "the guest resumed on its own disk"
