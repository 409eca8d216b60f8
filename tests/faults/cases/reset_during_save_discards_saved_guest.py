"""Without --force, `desktop reset` and `desktop delete` are refused while a guest runs and once it is saved.

They must therefore also be refused if they start while `virsh managedsave` or `virsh save` is in progress.
"""

from concurrent.futures import ThreadPoolExecutor

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result

OFFSET, VALUE = 4096, 0xA1
SAVE_PATH = WORK_DIRECTORY / "guest.save"
MANAGED_SAVE = (["managedsave", "guest"], ["start", "guest"])
FILE_SAVE = (["save", "guest", SAVE_PATH], ["restore", SAVE_PATH])


def run_scenario(host, command, virsh_commands, is_concurrent):
    """Return (whether the guest resumed with its write, summary)."""
    save_arguments, resume_arguments = virsh_commands
    host.cluster.create_desktop("guest", "base", agent=host.agent)
    host.start_clean_guest()
    host.write_from_qemu(OFFSET, VALUE)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(host.run_virsh, *save_arguments)
        if not is_concurrent:
            save.result()
        exit_code = host.try_desktop_command(command, "guest").returncode
        save.result()
    result = host.try_virsh(*resume_arguments)
    has_write = result.returncode == 0 and host.read_bytes(OFFSET, 1)[0] == VALUE
    return has_write, f"{command} with {save_arguments[0]}: exit_code={exit_code}; resume: {summarize_result(result)}"


def run_check():
    host = add_host(create_cluster())
    scenarios = [("reset", MANAGED_SAVE), ("delete", FILE_SAVE)]
    for scenario in scenarios:
        assert_control(*run_scenario(host, *scenario, is_concurrent=False))
    results = [run_scenario(host, *scenario, is_concurrent=True) for scenario in scenarios]
    failures = [summary for has_write, summary in results if not has_write]
    assert_property(not failures, f"a saved guest lost its disk without --force: {failures}")
    return "both commands were refused, and the guest resumed with its write"
