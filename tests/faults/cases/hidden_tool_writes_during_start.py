"""A tool cannot write while a guest is starting, also if the agent's PID namespace hides both.

The tool runs between the hook's "prepare" and QEMU's open. Another hook extends that interval to 2 s.
"""

from concurrent.futures import ThreadPoolExecutor

from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host

OFFSET, GUEST_VALUE, TOOL_VALUE = 4096, 0xA1, 0xB2
PREPARE_PATH = WORK_DIRECTORY / "prepared"


def gets_tool_write(host, stop_command, is_concurrent):
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    host.run_virsh(stop_command, "guest")
    PREPARE_PATH.unlink(missing_ok=True)
    hook_path = host.write_other_hook("z-slow", f'if [ "$2" = prepare ]; then touch {PREPARE_PATH}; sleep 2; fi')
    command = ["qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri]
    if not is_concurrent:
        run_program(*command, check=False)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(host.try_virsh, "start", "guest")
        assert_control(wait_until(PREPARE_PATH.exists, 30), "libvirt did not call the other hook")
        if is_concurrent:
            run_program(*command, check=False)
        has_tool_write = start.result().returncode == 0 and host.read_bytes(OFFSET, 1)[0] == TOOL_VALUE
    hook_path.unlink()
    host.try_virsh("destroy", "guest")
    return has_tool_write


def list_violations(host, is_concurrent):
    return [command for command in ("managedsave", "destroy") if gets_tool_write(host, command, is_concurrent)]


def run_check():
    host = add_host(create_cluster())
    assert_control(not list_violations(host, is_concurrent=True), "a visible tool wrote during a start")
    host.agent.stop()
    host.agent.arguments[:0] = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    host.agent.start()
    assert_control(not list_violations(host, is_concurrent=False), "a write before the start reached the guest")
    violations = list_violations(host, is_concurrent=True)
    assert_property(not violations, f"the guest started on a disk that a tool had changed, after {violations}")
    return "no guest got the tool's write"
