"""A saved guest does not migrate offline, also if its agent stopped at the end of the save and is still down.

In the control, the agent stops after the save has been reported.
"""

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import create_cluster
from lifecycle_site import add_host, summarize_result
from migration_refused_after_save_removal import migrate_offline

MARKER_PATH = WORK_DIRECTORY / "stopped"


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    source.write_other_hook("00-wait", f'[ "$2" != stopped ] || touch {MARKER_PATH}\n'
                                       f"while [ -e {MARKER_PATH} ]; do sleep 0.05; done")
    source.run_virsh("start", "guest")
    for stops_in_save, assert_condition in ((False, assert_control), (True, assert_property)):
        source.wait_for_run_metadata()
        # The monitor reverts this only after it has asked the agent for its host.
        source.run_virsh("set-lifecycle-action", "guest", "poweroff", "restart", "--live")
        assert_control(wait_until(lambda: "<on_poweroff>destroy" in source.run_virsh("dumpxml", "guest"), 30),
                       "the monitor does not run")
        assert_control(wait_until(lambda: "bootcache:save" not in source.run_virsh("dumpxml", "--inactive", "guest"), 30),
                       "the definition names an earlier save")
        save = source.spawn_virsh("managedsave", "guest")
        assert_control(wait_until(MARKER_PATH.exists, 30), "libvirt did not call the hook")
        if stops_in_save:
            source.agent.stop()
        MARKER_PATH.unlink()
        save.wait_for_exit()
        assert_control(wait_until(lambda: "bootcache:save" in source.run_virsh("dumpxml", "guest"), 30),
                       "the monitor did not record the save")
        if not stops_in_save:
            source.agent.stop()
        result = migrate_offline(source, destination)
        assert_condition("does not answer" in result.stderr or "start that agent" in result.stderr,
                         f"{stops_in_save=}: {summarize_result(result)}")
        source.agent.start()
        source.run_virsh("start", "guest")
    return "the migration was refused"
