"""A domain migrates offline after `virsh managedsave-remove`, also if `managedsave-define` had edited the image."""

import time

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    for is_edited, assert_condition in ((False, assert_control), (True, assert_property)):
        source.start_and_write()
        source.wait_for_run_metadata()
        source.run_virsh("managedsave", "guest")
        time.sleep(1)
        if is_edited:
            path = WORK_DIRECTORY / "saved.xml"
            path.write_text(source.run_virsh("managedsave-dumpxml", "guest"))
            source.run_virsh("managedsave-define", "guest", path, "--paused")
            time.sleep(1)
        source.run_virsh("managedsave-remove", "guest")
        result = source.try_virsh("migrate", "--offline", "--persistent", "guest", destination.libvirt.uri,
                                  f"unix://{WORK_DIRECTORY}/migration")
        assert_condition(result.returncode == 0, f"{is_edited=}: {summarize_result(result)}")
        destination.run_virsh("undefine", "guest")
    return "the domain migrated"
