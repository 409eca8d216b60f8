"""A shut-off domain may migrate offline, also once its managed save image has been removed."""

from common import assert_control, assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result


def migrate_offline(source, destination):
    result = source.try_virsh("migrate", "--offline", "--persistent", "guest", destination.libvirt.uri)
    destination.try_virsh("undefine", "guest")
    return result


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    source.start_and_write()
    source.run_virsh("destroy", "guest")
    result = migrate_offline(source, destination)
    assert_control(result.returncode == 0, f"after a power-off: {summarize_result(result)}")

    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("managedsave", "guest")
    source.run_virsh("managedsave-remove", "guest")
    result = migrate_offline(source, destination)
    assert_property(result.returncode == 0, f"after managedsave-remove: {summarize_result(result)}")
    return "the domain migrated"
