"""A saved guest does not start on a clean disk after an offline migration, also if its agent is stopped."""

from common import WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import add_host, create_cluster


def run_check(has_monitor=True):
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    if not has_monitor:
        source.disable_monitors()
    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("managedsave", "guest")
    arguments = ["migrate", "--offline", "--persistent", "guest", destination.libvirt.uri,
                 f"unix://{WORK_DIRECTORY}/migration"]
    assert_control(source.try_virsh(*arguments).returncode != 0, "the migration succeeded with a running source agent")

    source.agent.stop()
    if source.try_virsh(*arguments).returncode != 0:
        return "the migration was refused"
    source.xml = destination.run_virsh("dumpxml", "guest")
    destination.adopt_domain(source)
    start = destination.try_virsh("start", "guest")
    assert_property(start.returncode != 0 or destination.has_write(),
                    "with the source's agent stopped, the saved guest migrated and started on a clean disk")
    return f"start on the destination: exit_code={start.returncode}"
