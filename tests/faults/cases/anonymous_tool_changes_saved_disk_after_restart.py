"""Like `anonymous_tool_changes_saved_disk`, but the guest has reconnected after an agent restart."""

from concurrent.futures import ThreadPoolExecutor

from anonymous_tool_changes_saved_disk import start_anonymous_host
from common import assert_control, assert_property, run_program, wait_until
from restart_forgets_unreported_hidden_save import CONTINUE_PATH, STOP_PATH, restart_hidden_agent
from write_before_save_is_reported import GUEST_VALUE, OFFSET, TOOL_VALUE


def run_check():
    host = start_anonymous_host()
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    restart_hidden_agent(host.agent)
    host.write_from_qemu(OFFSET, GUEST_VALUE)
    host.write_other_hook("a-slow-hook", f'if [ "$2" = stopped ]; then touch {STOP_PATH}; '
                                         f'until [ -e {CONTINUE_PATH} ]; do sleep 0.1; done; fi')
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, "managedsave", "guest")
        try:
            assert_control(wait_until(STOP_PATH.exists, 30), "libvirt did not call the other hook")
            run_program("qemu-io", "-f", "raw", "-c", f"write -P {TOOL_VALUE} {OFFSET} 512", host.uri, check=False)
        finally:
            CONTINUE_PATH.touch()
        save.result()
    host.run_virsh("start", "guest")
    assert_property(host.read_bytes(OFFSET, 1)[0] == GUEST_VALUE, "the guest resumed on a disk that a tool had changed")
    return "the guest resumed on its own disk"
