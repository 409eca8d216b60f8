"""A running guest can detach a desktop and attach it again, also if the kernel cannot identify hidden clients."""

from anonymous_tool_changes_saved_disk import start_anonymous_host
from common import WORK_DIRECTORY, assert_control, assert_property
from lifecycle_site import summarize_result


def use_scsi_bus(xml):
    """A SCSI disk detaches without the guest's cooperation."""
    return xml.replace("'vdb' bus='virtio'", "'sdb' bus='scsi'")


def run_check():
    host = start_anonymous_host()
    host.add_second_desktop("data")
    controller_xml = "<controller type='scsi' model='virtio-scsi'/>"
    host.define_domain(use_scsi_bus(host.xml).replace("</devices>", controller_xml + "</devices>"))
    host.start_clean_guest("data")
    disk_path = WORK_DIRECTORY / "disk.xml"
    disk_path.write_text(use_scsi_bus(host.make_disk_xml("data")))
    result = host.try_virsh("detach-disk", "guest", "sdb", "--live")
    assert_control(result.returncode == 0, summarize_result(result))
    result = host.try_virsh("attach-device", "guest", disk_path, "--live")
    assert_property(result.returncode == 0, f"the attach failed: {summarize_result(result)}")
    return "the guest attached its desktop again"
