"""`desktop config` keeps each setting of the disk that it replaces, or names it."""

import json
import struct
import subprocess
from xml.etree import ElementTree

import pytest

from local_cluster import MIB, connect_nbd
from private_libvirt import PrivateLibvirt, can_create_namespaces
from processes import wait_until

DOMAIN_XML = """<domain type='qemu'>
  <name>{name}</name>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64' machine='{machine}'>hvm</type></os>
  <iothreads>1</iothreads>
  <devices>
    <controller type='scsi' model='virtio-scsi'/>
    <controller type='usb' model='qemu-xhci'/>
    <disk type='file' {attributes}>
      <source file='/missing.qcow2'/><target dev='{device}' bus='{bus}'/>{settings}
    </disk>
  </devices>
</domain>"""
DEVICE_NAMES = {"virtio": "vda", "ide": "hda"}
# Copies itself to sector 1 through the BIOS, with the address packet at its end, and halts.
BOOT_SECTOR = (bytes.fromhex("31c0 8ed8 be107c b80043 cd13 f4 ebfd 00")
               + struct.pack("<HHIQ", 16, 1, 0x7C00, 1)).ljust(510, b"\0") + b"\x55\xaa"


def make_domain_xml(settings="", bus="virtio", attributes="", name="guest"):
    return DOMAIN_XML.format(name=name, machine="q35" if bus == "sata" else "pc", bus=bus,
                             device=DEVICE_NAMES.get(bus, "sda"), attributes=attributes,
                             settings=settings)


def run_config(cluster, xml, *options, name="guest", **keywords):
    return cluster.run_desktop_command(
        "config", name, "--domain", "-", *options, input_text=xml, **keywords)


@pytest.fixture(autouse=True)
def base_image(cluster):
    cluster.start_hosts(1, roles=["agent"])
    cluster.publish_image("base", BOOT_SECTOR.ljust(MIB, b"\0"))


@pytest.fixture
def libvirt(cluster):
    if not can_create_namespaces():
        pytest.skip("this machine does not permit user namespaces")
    return PrivateLibvirt(cluster, "libvirt")


def start_domain(cluster, libvirt, xml, name="guest"):
    """Attaches twice, to libvirt's own form of the XML. Returns the first attachment's stderr."""
    path = cluster.directory / "domain.xml"
    path.write_text(xml)
    libvirt.run_virsh("define", "--validate", path)
    messages = []
    for _ in range(2):
        result = run_config(cluster, libvirt.run_virsh("dumpxml", name).stdout, name=name)
        messages.append(result.stderr)
        path.write_text(result.stdout)
        libvirt.run_virsh("define", "--validate", path)
    assert messages[1] == ""
    libvirt.run_virsh("start", name)
    return messages[0]


def run_monitor_command(libvirt, command, **arguments):
    request = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(libvirt.run_virsh("qemu-monitor-command", "guest", request).stdout)["return"]


def get_device_property(libvirt, name):
    [block] = run_monitor_command(libvirt, "query-block")
    return run_monitor_command(libvirt, "qom-get", path=block["qdev"], property=name)


def wait_for_guest_write(uri):
    with connect_nbd(uri) as disk:
        wait_until(lambda: disk.pread(512, 512) == BOOT_SECTOR, "the guest's write")


@pytest.mark.release_only
@pytest.mark.parametrize("bus", ["sata", "ide", "scsi", "usb", "virtio"])
def test_guests_on_each_bus_write_and_survive_a_restart_and_a_save(cluster, libvirt, bus):
    settings = """<driver name='qemu' type='qcow2' cache='none' io='native' discard='unmap'/>
        <serial>S1</serial><iotune><total_iops_sec>500</total_iops_sec></iotune><boot order='1'/>"""
    for name in ["other", "guest"]:
        uri = cluster.create_desktop(name, "base")
        message = start_domain(cluster, libvirt, make_domain_xml(settings, bus, name=name), name)
        assert "<driver cache='none'>, <driver io='native'>" in message
        wait_for_guest_write(uri)
    assert run_monitor_command(libvirt, "query-block")[0]["inserted"]["iops"] == 500
    assert get_device_property(libvirt, "serial") == "S1"
    # The run directory is on tmpfs, which has no O_DIRECT before Linux 6.6.
    nodes = run_monitor_command(libvirt, "query-named-block-nodes")
    assert {node["cache"]["direct"] for node in nodes} == {False}

    cluster.agents[0].restart()
    with connect_nbd(uri) as disk:
        disk.zero(512, 512)
    libvirt.run_virsh("reset", "guest")
    wait_for_guest_write(uri)
    libvirt.run_virsh("managedsave", "guest")
    libvirt.run_virsh("start", "guest")
    wait_for_guest_write(uri)


@pytest.mark.release_only
def test_qemu_applies_the_kept_settings(cluster, libvirt):
    cluster.create_desktop("guest", "base")
    settings = """<driver name='qemu' cache='directsync' error_policy='report' queues='2'
                          iothread='1' discard='ignore' detect_zeroes='unmap'/>
        <blockio logical_block_size='4096' physical_block_size='4096'/>
        <geometry cyls='2' heads='16' secs='63'/><alias name='ua-system'/>"""
    xml = make_domain_xml(settings, attributes="model='virtio-non-transitional'")
    assert start_domain(cluster, libvirt, xml) == ""
    [block] = run_monitor_command(libvirt, "query-block")
    assert "ua-system" in block["qdev"] and "guest.sock" in block["inserted"]["file"]
    assert block["inserted"]["detect_zeroes"] == "on"
    expected = {"logical_block_size": 4096, "cyls": 2, "num-queues": 2, "werror": "report",
                "write-cache": "off", "iothread": "/objects/iothread1"}
    assert {name: get_device_property(libvirt, name) for name in expected} == expected
    assert "virtio-non-transitional" in libvirt.run_virsh("dumpxml", "guest").stdout


@pytest.mark.release_only
def test_vhost_user_replaces_an_nbd_attachment_and_keeps_the_queues(cluster, libvirt):
    cluster.create_desktop("guest", "base")
    xml = run_config(cluster, make_domain_xml("<driver queues='2' cache='none'/>")).stdout
    cluster.run_desktop_command("delete", "guest")
    cluster.create_desktop("guest", "base", "--frontend", "vhost-user")
    start_domain(cluster, libvirt, xml)
    disk = ElementTree.fromstring(libvirt.run_virsh("dumpxml", "guest").stdout).find("devices/disk")
    assert (disk.get("type"), disk.find("driver").get("queues")) == ("vhostuser", "2")


@pytest.mark.parametrize("frontend, keywords, expected_names", [
    ("nbd", {"settings": "<readonly/><transient/>"}, ["<readonly>", "<transient>"]),
    ("nbd", {"settings": "<shareable/>", "bus": "sata"}, ["<shareable>"]),
    ("nbd", {"settings": "<encryption format='luks'/>"}, ["<encryption>"]),
    ("nbd", {"settings": "<driver error_policy='ignore'/>"}, ["<driver error_policy='ignore'>"]),
    ("nbd", {"attributes": "device='lun'", "bus": "scsi"}, ["<disk device='lun'>"]),
    ("vhost-user", {"bus": "sata"}, ["<target bus='sata'>", "--frontend nbd"]),
    ("vhost-user", {"settings": "<serial>S1</serial><iotune/><blockio/><driver iothread='1'/>"},
     ["<serial>", "<iotune>", "<blockio>", "<driver iothread='1'>"]),
])
def test_refusal_names_each_setting(cluster, frontend, keywords, expected_names):
    cluster.create_desktop("guest", "base", "--frontend", frontend)
    result = run_config(cluster, make_domain_xml(**keywords), expected_code=1)
    assert result.stdout == ""
    assert [name for name in expected_names if name not in result.stderr] == []


@pytest.mark.parametrize("output, disk_type", [
    ("echo 9.0.0", "file"), ("echo 11.3.0", "network"), ("exit 1", "file"),
])
def test_release_of_libvirt_is_detected(cluster, output, disk_type):
    cluster.create_desktop("guest", "base")
    (cluster.directory / "virsh").write_text(f"#!/bin/sh\n{output}\n")
    (cluster.directory / "virsh").chmod(0o755)
    xml = run_config(cluster, make_domain_xml(), variables={"PATH": str(cluster.directory)}).stdout
    assert ElementTree.fromstring(xml).find("devices/disk").get("type") == disk_type


def publish_partitioned_image(cluster, sector_size):
    path = cluster.directory / "partitioned.raw"
    path.write_bytes(bytes(8 * MIB))
    subprocess.run(["/sbin/fdisk", "--sector-size", str(sector_size), path],
                   input=b"g\nn\n\n\n\nw\n", check=True, capture_output=True)
    cluster.run_command("image", "publish", "base", path)


@pytest.mark.release_only
def test_image_with_4096_byte_sectors_gets_them_or_is_refused(cluster, libvirt):
    publish_partitioned_image(cluster, 4096)
    cluster.create_desktop("guest", "base")
    start_domain(cluster, libvirt, make_domain_xml())
    assert get_device_property(libvirt, "logical_block_size") == 4096
    arguments = cluster.run_desktop_command("config", "guest", "--format", "qemu").stdout
    assert "logical_block_size=4096" in arguments

    assert "4096-byte" in run_config(cluster, make_domain_xml(bus="sata"), expected_code=1).stderr
    cluster.create_desktop("other", "base", "--frontend", "vhost-user")
    for output_format in ["libvirt", "qemu"]:
        assert "4096-byte" in cluster.run_desktop_command(
            "config", "other", "--format", output_format, expected_code=1).stderr


def test_sector_size_that_contradicts_the_image_is_refused(cluster):
    publish_partitioned_image(cluster, 512)
    cluster.create_desktop("guest", "base")
    xml = make_domain_xml("<blockio logical_block_size='4096'/>")
    assert "512-byte sectors" in run_config(cluster, xml, expected_code=1).stderr
    cluster.repository.rename(cluster.directory / "moved")
    assert "sector size was not checked" in run_config(cluster, xml).stderr


def test_sector_size_is_read_through_the_cache(cluster):
    array = cluster.start_array()
    cluster.start_hosts(2)
    publish_partitioned_image(cluster, 4096)
    for agent in cluster.agents[-2:]:
        cluster.create_desktop("guest", "base", agent=agent)
        result = cluster.run_desktop_command("config", "guest", "--format", "qemu", agent=agent)
        assert "logical_block_size=4096" in result.stdout
    assert sum(read.file_name.endswith(".raw") and read.offset == 0
               for read in array.list_reads()) <= 1
