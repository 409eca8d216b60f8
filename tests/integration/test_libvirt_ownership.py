"""A desktop's disk belongs to one virtual machine, under real libvirt and QEMU."""

import re
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from hook_guest import HookGuest
from libvirt_host import GUEST_UUID, MARKER, MARKER_OFFSET
from local_cluster import MIB
from processes import wait_until

pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("is_release_0_1_xml", [False, True])
def test_clone_is_refused_until_it_has_its_own_desktop(make_host, is_release_0_1_xml):
    host = make_host(is_release_0_1_xml=is_release_0_1_xml)
    host.define_clone()
    host.start_and_write()
    for arguments in [["domstate"], ["managedsave"], ["start"], ["destroy"]]:
        host.run_virsh(*arguments, "guest")
        assert "bootcache desktop config NEW_ID" in host.get_virsh_error("start", "clone")
        assert host.has_write()

    host.run_desktop_command("create", "clone", "--image", "base")
    host.define_domain(host.attach_desktop("clone", host.run_virsh("dumpxml", "clone")))
    host.run_virsh("start", "clone")
    host.start_and_write()


@pytest.mark.parametrize("is_release_0_1_xml", [False, True])
def test_only_one_of_two_simultaneous_starts_succeeds(make_host, is_release_0_1_xml):
    host = make_host(is_release_0_1_xml=is_release_0_1_xml)
    host.define_clone()
    with ThreadPoolExecutor() as pool:
        results = pool.map(lambda name: host.libvirt.run_virsh("start", name, expected_code=None),
                           ["guest", "clone"])
    assert sorted(result.returncode for result in results) == [0, 1]


@pytest.mark.parametrize("is_configured_again", [False, True])
@pytest.mark.parametrize("stop_command", ["destroy", "managedsave"])
def test_new_domain_takes_over_the_desktop_of_an_undefined_one(host, is_configured_again,
                                                               stop_command):
    host.start_and_write()
    host.run_virsh(stop_command, "guest")
    host.run_virsh("undefine", "guest", "--managed-save")
    xml = host.xml.replace(f"<uuid>{GUEST_UUID}<", f"<uuid>{uuid.uuid4()}<")
    host.define_domain(host.attach_desktop("guest", xml) if is_configured_again else xml)
    host.start_and_write()


def test_transient_domains_with_their_own_names_use_a_desktop_in_turn(cluster, host):
    def write_xml(name):
        path = cluster.directory / f"{name}.xml"
        path.write_text(re.sub("<uuid>.*", "", host.xml).replace("<name>guest<", f"<name>{name}<"))
        return path

    host.run_virsh("undefine", "guest")
    for name, stop_arguments in [("a", ["destroy", "a"]),
                                 ("b", ["save", "b", cluster.directory / "b.save"])]:
        host.run_virsh("create", write_xml(name))
        assert not host.has_write()
        host.write_marker()
        assert "belongs to" in host.get_virsh_error("create", write_xml("c"))
        host.run_virsh(*stop_arguments)
    assert "--force" in host.get_virsh_error("create", write_xml("c"))
    host.run_virsh("restore", cluster.directory / "b.save")
    assert host.has_write()


def test_second_desktop_of_a_domain_follows_the_same_rules(cluster, host):
    host.uri = cluster.create_desktop("second", "base")
    host.define_domain(host.xml.replace("</devices>", f"""<disk type='network'><target dev='vdb'/>
        <source protocol='nbd' name='second'>
        <host transport='unix' socket='{host.agent.run_directory}/second.sock'/>
        </source></disk></devices>"""))
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    assert "--force" in host.run_desktop_command("reset", "second", expected_code=1).stderr
    host.run_virsh("start", "guest")
    assert host.has_write()
    host.run_virsh("destroy", "guest")
    host.start_and_write()


def test_domain_with_a_hardware_uuid_owns_its_desktop(cluster, host):
    """The hook calls are made by the test, because <hwuuid> needs a newer libvirt."""
    hardware_uuid = uuid.uuid4()
    guest = HookGuest(cluster, "guest")
    guest.xml = host.xml.replace("<memory", f"<hwuuid>{hardware_uuid}</hwuuid><memory")
    guest.run_steps("prepare start")
    arguments = host.run_desktop_command("config", "guest", "--format", "qemu").stdout.splitlines()
    qemu = cluster.spawn_process("qemu", [
        "qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-uuid", hardware_uuid,
        *arguments])
    qemu.wait_while_running(lambda: "desktop_booted" in host.agent.read_log(), "QEMU's open")
    guest.run_steps("started")
    [desktop] = cluster.run_json_command("desktop", "list")
    assert (desktop["guest_state"], desktop["owner_uuid"]) == ("running", str(GUEST_UUID))


def test_restart_after_power_off_is_refused(host):
    def add_restart(xml):
        return xml.replace("<devices>", "<on_poweroff>restart</on_poweroff><devices>")

    result = host.run_desktop_command("config", "guest", "--domain", "-", expected_code=1,
                                      input_text=add_restart(host.xml))
    assert "on_poweroff" in result.stderr
    host.define_domain(add_restart(host.xml))
    assert "on_poweroff" in host.get_virsh_error("start", "guest")


def test_domain_whose_disk_is_another_desktop_is_refused(host):
    host.run_desktop_command("create", "other", "--image", "base")
    for xml in [host.xml, host.make_native_xml()]:
        host.define_domain(xml.replace(' id="guest"', ' id="other"'))
        assert "'other' is not a disk" in host.get_virsh_error("start", "guest")


@pytest.mark.parametrize("is_internal", [False, True])
def test_snapshot_revert_is_refused_and_keeps_the_writes(cluster, host, is_internal):
    host.require_release((11, 3))
    # With a plain NBD disk, libvirt itself refuses the snapshot or the revert.
    # So it does with a shareable placeholder, but XML from release 0.4.0 has a read-only one.
    host.xml = re.sub("<shareable ?/>", "<readonly/>", host.make_command_line_xml())
    host.define_domain(host.xml)
    arguments = ["--memspec", cluster.directory / "memory"]
    if is_internal:
        host.disable_monitors()  # A monitor would make QEMU refuse the snapshot itself.
        path, arguments = cluster.directory / "data.qcow2", []
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", path, "1M"], check=True)
        host.define_domain(host.xml.replace("</devices>", f"""<disk type='file' device='disk'>
            <driver type='qcow2'/><source file='{path}'/><target dev='vdb'/></disk></devices>"""))
    host.start_and_write()
    host.run_virsh("snapshot-create-as", "guest", "snapshot", *arguments)
    cluster.publish_image("base", b"\x02" * MIB)
    assert "snapshot revert" in host.get_virsh_error("snapshot-revert", "guest", "snapshot")
    assert host.has_write()
    host.start_and_write()


@pytest.mark.parametrize("has_second_nbd_disk", [False, True])
def test_desktop_under_a_snapshot_layer_is_refused(cluster, host, has_second_nbd_disk):
    xml = host.make_native_xml()
    if has_second_nbd_disk:
        path = cluster.directory / "data.sock"
        server = cluster.spawn_process("data", ["nbdkit", "-f", "--unix", path, "memory", "1M"])
        server.wait_while_running(path.exists, "nbdkit to listen")
        xml = xml.replace("</devices>", f"""<disk type='network' snapshot='no'><target dev='vdb'/>
            <source protocol='nbd'><host transport='unix' socket='{path}'/></source>
            </disk></devices>""")
    host.define_domain(xml)
    host.start_and_write()
    host.run_virsh("snapshot-create-as", "guest", "snapshot", "--disk-only", "--diskspec",
                   f"vda,file={cluster.directory}/layer.qcow2")
    host.run_virsh("destroy", "guest")
    assert "snapshot's layer" in host.get_virsh_error("start", "guest")
    assert host.has_write()

    host.define_domain(host.attach_desktop("guest", host.run_virsh("dumpxml", "guest")))
    host.start_and_write()


def test_power_cycle_without_the_hook_is_refused_and_diagnosed(cluster, host):
    host.hook_path.unlink()
    host.start_and_write()
    host.run_virsh("destroy", "guest")
    assert "without the bootcache hook" in host.get_virsh_error("start", "guest")
    assert host.has_write()
    assert "restart libvirtd" in cluster.run_command("diagnose", expected_code=1).stdout
    host.run_desktop_command("reset", "guest")
    host.start_and_write()


@pytest.mark.parametrize("closing_tag, element", [
    # libvirt fails before it starts QEMU.
    ("</devices>", "<disk type='file'><source file='/missing.raw'/><target dev='vdb'/></disk>"),
    # QEMU fails after it has opened the disk.
    ("</qemu:commandline>", "<qemu:arg value='-device'/><qemu:arg value='missing'/>"),
])
def test_failed_start_keeps_the_writes(cluster, host, closing_tag, element):
    host.start_and_write()
    host.run_virsh("destroy", "guest")
    cluster.publish_image("base", b"\x02" * 2 * MIB)
    host.define_domain(host.make_command_line_xml().replace(closing_tag, element + closing_tag))
    assert "missing" in host.get_virsh_error("start", "guest")
    states = [boot["state"] for boot in cluster.run_json_command("boot", "list")]
    assert states == (["finished"] if closing_tag == "</devices>" else ["finished", "failed"])
    host.run_desktop_command("export", "guest", cluster.directory / "guest.raw")
    expected = (b"\x01" * MARKER_OFFSET + MARKER).ljust(MIB, b"\x01")
    assert (cluster.directory / "guest.raw").read_bytes() == expected

    host.define_domain(host.xml)
    host.start_and_write()
    assert len(list(host.agent.storage_directory.glob("desktops/*.overlay*"))) == 1


@pytest.mark.parametrize("frontend, agent_index, options, cause", [
    ("nbd", 0, [], "in use by the virtual machine"),
    ("nbd", 1, ["-incoming", "defer"], "migration"),
    ("vhost-user", 1, ["-incoming", "defer"], "migration"),
])
def test_second_plain_qemu_is_refused(cluster, frontend, agent_index, options, cause):
    def spawn_qemu(name, agent, *options):
        cluster.create_desktop("guest", "base", "--frontend", frontend, agent=agent)
        disk_arguments = cluster.run_desktop_command(
            "config", "guest", "--format", "qemu", "--guest-memory", "32MiB", agent=agent
        ).stdout.splitlines()
        return cluster.spawn_process(name, [
            "qemu-system-x86_64", "-S", "-m", "32M", "-nodefaults", "-display", "none",
            *disk_arguments, *options,
        ])

    cluster.publish_image("base", b"\x01" * MIB)
    cluster.start_hosts(2, roles=["agent"])
    first = spawn_qemu("first", cluster.agents[0])
    cluster.agents[0].wait_for_log("desktop_booted")
    second = spawn_qemu("second", cluster.agents[agent_index], *options)
    wait_until(lambda: not second.is_running(), "the second QEMU to exit")
    cluster.agents[agent_index].wait_for_log(cause)
    assert first.is_running()
