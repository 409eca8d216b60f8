"""Running `desktop config` again, as docs/operations.md instructs, keeps the domain's other disks.

The desktop is the disk vdb. A data disk that is added later takes the free target vda, so libvirt lists it first.
"""

from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import DOMAIN_XML, GUEST_UUID, add_host, create_cluster

DATA_PATH = WORK_DIRECTORY / "data.raw"


def reconfigure_domain(host, desktop_id, data_target):
    """Return (whether the data disk is kept and the desktop is attached once, summary)."""
    xml = DOMAIN_XML.format(uuid=GUEST_UUID).replace("'vda'", "'vdb'")
    xml = host.attach_desktop(desktop_id, xml, "--target-version", "11.3")
    host.define_domain(xml.replace('<reconnect delay="3600" />', ""))  # libvirt 9.0 lacks it.
    host.run_virsh("attach-disk", "guest", DATA_PATH, data_target, "--config")
    result = host.run_desktop_command("config", desktop_id, "--domain", "-", "--target-version", "11.3",
                                      input_text=host.run_virsh("dumpxml", "--inactive", "guest"), expected_code=None)
    counts = result.stdout.count(str(DATA_PATH)), result.stdout.count(f"/{desktop_id}.sock")
    summary = f"{desktop_id}: data_disk_count={counts[0]} desktop_disk_count={counts[1]} stderr={result.stderr!r}"
    return result.returncode != 0 or counts == (1, 1), summary


def run_check():
    host = add_host(create_cluster())
    host.cluster.create_desktop("vhost", "base", "--frontend", "vhost-user")
    DATA_PATH.write_bytes(bytes(MIB))
    for desktop_id in ("guest", "vhost"):
        assert_control(*reconfigure_domain(host, desktop_id, "vdc"))
    results = [reconfigure_domain(host, desktop_id, "vda") for desktop_id in ("guest", "vhost")]
    failures = [summary for is_intact, summary in results if not is_intact]
    assert_property(not failures, f"'desktop config' replaced the data disk: {failures}")
    return "the data disk was kept"
