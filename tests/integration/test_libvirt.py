"""`desktop config` and `hook libvirt`, by themselves and under a real libvirt daemon."""

from xml.etree import ElementTree

import pytest

from hook_guest import HookGuest
from linux_guest import GuestConsole, publish_guest_image
from local_cluster import make_image_bytes
from private_libvirt import PrivateLibvirt, can_create_namespaces
from processes import wait_until

DOMAIN_XML = """<domain type='qemu'>
  <name>guest</name>
  <memory unit='MiB'>256</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices>
    <disk type='file' device='disk'>
      <source file='{directory}/replaced.raw'/><target dev='vda' bus='virtio'/>
    </disk>
    <serial type='file'><source path='{directory}/console.log' append='on'/></serial>
  </devices>
</domain>"""


def attach_desktop(cluster, domain_xml, *options):
    arguments = ["config", "guest", "--domain", "-", *options]
    return cluster.run_desktop_command(*arguments, input_text=domain_xml).stdout


@pytest.fixture
def libvirt(cluster):
    if not can_create_namespaces():
        pytest.skip("this machine does not permit user namespaces")
    cluster.start_hosts(1)
    publish_guest_image(cluster, version=1)
    return PrivateLibvirt(cluster, "libvirt")


def define_guest(cluster, libvirt, frontend):
    path = cluster.directory / "guest.xml"
    path.write_text(DOMAIN_XML.format(directory=cluster.directory))
    libvirt.run_virsh("define", path)
    cluster.create_desktop("guest", "linux", "--frontend", frontend, "--label", "B12")
    path.write_text(attach_desktop(cluster, libvirt.run_virsh("dumpxml", "guest").stdout))
    libvirt.run_virsh("define", "--validate", path)


def boot_guest(cluster, libvirt):
    console = GuestConsole(cluster.directory / "console.log")
    libvirt.run_virsh("start", "guest")
    assert console.wait_for_boot() == 1
    return console


@pytest.mark.release_only
def test_nbd_guest_survives_restart_and_suspend_and_is_reset_at_power_on(cluster, libvirt):
    define_guest(cluster, libvirt, "nbd")
    console = boot_guest(cluster, libvirt)
    publish_guest_image(cluster, version=2)
    cluster.agents[0].restart()
    assert console.wait_for_verification() == {1}

    libvirt.run_virsh("managedsave", "guest")
    cluster.agents[0].restart()
    libvirt.run_virsh("start", "guest")
    assert console.wait_for_verification() == {1}
    assert console.find_matches("READY boot_count=") == [1]

    wait_until(lambda: "boot-id" in libvirt.run_virsh("dumpxml", "guest").stdout, "the run's label")
    destination = PrivateLibvirt(cluster, "destination")
    migration = libvirt.run_virsh(
        "migrate", "--live", "--unsafe", "guest", destination.uri,
        f"unix://{cluster.directory}/migration", expected_code=1,
    )
    assert "cannot migrate" in migration.stderr
    assert console.wait_for_verification() == {1}

    libvirt.run_virsh("destroy", "guest")
    assert boot_guest(cluster, libvirt).wait_for_verification() == {2}


@pytest.mark.release_only
def test_vhost_user_desktop_is_created_at_power_on_and_survives_restart(cluster, libvirt):
    define_guest(cluster, libvirt, "vhost-user")
    cluster.run_desktop_command("delete", "guest")
    console = boot_guest(cluster, libvirt)
    assert "B12" in cluster.run_desktop_command("list").stdout
    cluster.agents[0].restart()
    assert console.wait_for_verification() == {1}


LABEL = "<B12> & \"B13\" 'é'"


@pytest.fixture
def desktop(cluster):
    """A desktop whose guest has written and exited."""
    cluster.start_hosts(1)
    cluster.publish_image("base", make_image_bytes())
    cluster.create_desktop("guest", "base", "--label", LABEL)
    guest = HookGuest(cluster, "guest")
    guest.run_steps("prepare open started write")
    return guest


@pytest.mark.parametrize("steps, is_write_expected", [
    ("release", True),
    ("release prepare", False),
    ("prepare", False),
    ("release prepare stopped release", True),
    ("release prepare open stopped release", True),
    ("release prepare open release", True),
    ("release prepare open started stopped release", False),
    ("release restore prepare start started reconnect", True),
    ("stopped release:saved restore prepare open stopped release:failed restore prepare", True),
    ("release restore restore prepare", True),
    ("release restore prepare write release prepare", False),
    ("release prepare open started stopped release:failed", True),
    ("release prepare prepare start start open started started stopped release", False),
])
def test_hook_discards_writes_only_at_power_on(desktop, steps, is_write_expected):
    assert desktop.run_steps(steps).stdout == ""
    assert desktop.has_write() == is_write_expected


@pytest.mark.parametrize("steps, cause", [
    ("stopped release:destroyed restore", "was not saved"),
    ("restore", "no save of its last guest"),
    ("stopped release:saved prepare", "reset guest --force"),
    ("stopped release:saved restore prepare open release prepare", "reset guest --force"),
    ("stopped release:saved restore prepare open release:failed prepare", "reset guest --force"),
])
def test_hook_refuses_the_last_step_and_keeps_the_writes(desktop, steps, cause):
    earlier_steps, _, last_step = steps.rpartition(" ")
    desktop.run_steps(earlier_steps)
    assert cause in desktop.run_steps(last_step, expected_code=1).stderr
    assert desktop.has_write()


def test_restore_is_refused_after_a_reset(cluster, desktop):
    cluster.run_desktop_command("reset", "guest")
    assert "managedsave-remove" in desktop.run_steps("restore", expected_code=1).stderr


def test_hook_ignores_unrelated_domain_without_an_agent(cluster):
    result = cluster.run_command("hook", "libvirt", "--", "-x", "prepare", input_text=DOMAIN_XML)
    assert result.stdout + result.stderr == ""


def test_attaching_again_replaces_the_earlier_settings(cluster, desktop):
    domain = ElementTree.fromstring(
        attach_desktop(cluster, desktop.xml, "--target-version", "9.0"))
    assert len(domain.findall(".//{*}arg")) == 2
    assert [element.get("initial-label") for element in domain.find("metadata")] == [LABEL]

    native_xml = attach_desktop(cluster, desktop.xml, "--target-version", "10.0.0")
    assert ElementTree.fromstring(native_xml).find("devices/disk/source/reconnect") is not None
    assert "<qemu:" not in native_xml and "<shareable" not in native_xml
