"""A domain that was resumed and then shut off migrates offline, also while its host's agent is stopped.

The host reboots between the managed save and the resume, as with libvirt-guests. In the control, it does not.
"""

import time

from common import WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result


def migrate_after_resume(source, destination, should_reboot):
    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("managedsave", "guest")
    wait_until(lambda: "urn:bootcache:save" in source.run_virsh("dumpxml", "guest"), 10)
    if should_reboot:
        source.crash_and_restart()
    source.run_virsh("start", "guest")
    assert_control(source.has_write(), "the guest did not resume")
    time.sleep(3)
    source.run_virsh("destroy", "guest")
    source.agent.stop()
    result = source.try_virsh("migrate", "--offline", "--persistent", "guest", destination.libvirt.uri,
                              f"unix://{WORK_DIRECTORY}/migration")
    source.agent.start()
    destination.try_virsh("undefine", "guest")
    return result


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    for should_reboot, assert_condition in ((False, assert_control), (True, assert_property)):
        result = migrate_after_resume(source, destination, should_reboot)
        assert_condition(result.returncode == 0, f"{should_reboot=}: {summarize_result(result)}")
    return "the domain migrated"
