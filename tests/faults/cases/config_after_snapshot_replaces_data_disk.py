"""After a disk snapshot, the advised `desktop config` drops the snapshot layer and keeps the domain's other disks.

The desktop is the disk vdb. A data disk that is added later takes the free target vda, so libvirt lists it first.
"""

from common import MIB, WORK_DIRECTORY, assert_control, assert_property
from libvirt_site import DOMAIN_XML, GUEST_UUID, add_host, create_cluster

DATA_PATH = WORK_DIRECTORY / "data.raw"


def define_native_domain(host, xml):
    xml = host.attach_desktop("guest", xml, "--target-version", "11.3")
    host.define_domain(xml.replace('<reconnect delay="3600" />', ""))  # libvirt 9.0 lacks it.


def reconfigure_after_snapshot(host, data_target):
    """Return (whether the data disk is kept and the guest starts, summary)."""
    define_native_domain(host, DOMAIN_XML.format(uuid=GUEST_UUID).replace("'vda'", "'vdb'"))
    host.run_virsh("attach-disk", "guest", DATA_PATH, data_target, "--config")
    host.run_virsh("start", "guest")
    host.run_virsh("snapshot-create-as", "guest", "backup", "--disk-only", "--no-metadata",
                   "--diskspec", f"vdb,snapshot=external,file={WORK_DIRECTORY}/layer-{data_target}.qcow2",
                   "--diskspec", f"{data_target},snapshot=no")
    host.run_virsh("destroy", "guest")
    assert_control("desktop config" in host.try_virsh("start", "guest").stderr, "the power-on was not refused")
    define_native_domain(host, host.run_virsh("dumpxml", "--inactive", "--security-info", "guest"))
    disks = host.run_virsh("domblklist", "guest")
    result = host.try_virsh("start", "guest")
    host.try_virsh("destroy", "guest")
    summary = f"disks={disks.split()[3:]} start_exit_code={result.returncode} {result.stderr}"
    return str(DATA_PATH) in disks and "layer-" not in disks and result.returncode == 0, summary


def run_check():
    host = add_host(create_cluster())
    DATA_PATH.write_bytes(bytes(MIB))
    assert_control(*reconfigure_after_snapshot(host, "vdc"))
    is_intact, summary = reconfigure_after_snapshot(host, "vda")
    assert_property(is_intact, f"'desktop config' replaced the data disk and kept the layer: {summary}")
    return summary
