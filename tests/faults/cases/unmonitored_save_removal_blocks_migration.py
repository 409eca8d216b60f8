"""A domain may migrate offline after `managedsave-remove`, also without a monitor, as after a host reboot."""

from common import assert_control, assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result
from migration_refused_after_save_removal import migrate_offline


def run_check():
    cluster = create_cluster()
    source, destination = add_host(cluster), add_host(cluster)
    destination.remove_guest()
    source.disable_monitors()
    assert_control(migrate_offline(source, destination).returncode == 0, "a domain that never ran did not migrate")
    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("managedsave", "guest")
    source.run_virsh("managedsave-remove", "guest")
    result = migrate_offline(source, destination)
    assert_property(result.returncode == 0, f"after managedsave-remove: {summarize_result(result)}")
    return "the domain migrated"
