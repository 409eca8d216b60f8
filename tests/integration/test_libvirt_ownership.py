"""A desktop's disk belongs to one virtual machine, under real libvirt and QEMU.

The guests run only their firmware. A second NBD client makes the guest's write.
"""

import os
import re
import shutil
import socket
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from hook_guest import HookGuest
from local_cluster import BOOTCACHE, MIB, connect_nbd
from private_libvirt import PrivateLibvirt, can_create_namespaces
from processes import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.release_only

DOMAIN_XML = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>guest</name>
  <uuid>{uuid}</uuid>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64'>hvm</type></os>
  <devices><disk type='file' device='disk'><target dev='vda' bus='virtio'/></disk></devices>
</domain>"""
PREVIOUS_BINARY_DIRECTORY = os.environ.get("TEST_PREVIOUS_BINARY_DIRECTORY")
GUEST_UUID = uuid.uuid4()
MARKER, MARKER_OFFSET = b"written", MIB // 2


class Host:
    """An agent with the desktop "guest", and a libvirt daemon with the domain "guest"."""

    def __init__(self, cluster, index=0, is_release_0_1_xml=False):
        self.cluster = cluster
        self.agent = cluster.agents[index]
        name = f"libvirt{index}"
        self.hook_path = cluster.directory / name / "etc/hooks/qemu.d/libvirt-hook"
        cluster.environment["BOOTCACHE_RUN_DIRECTORY"] = str(self.agent.run_directory)
        cluster.environment["BOOTCACHE_DATA_DIRECTORY"] = str(self.agent.data_directory)
        self.libvirt = PrivateLibvirt(cluster, name)
        self.uri = cluster.create_desktop("guest", "base", agent=self.agent)
        self.xml = self.attach_desktop("guest", DOMAIN_XML.format(uuid=GUEST_UUID))
        if is_release_0_1_xml:
            self.xml = re.sub(r' domain-uuid="[^"]*"', "", self.xml)
        self.define_domain(self.xml)

    def run_desktop_command(self, *arguments, **options):
        return self.cluster.run_desktop_command(*arguments, agent=self.agent, **options)

    def attach_desktop(self, desktop_id, xml, *options):
        arguments = ["config", desktop_id, "--domain", "-", *options]
        return self.run_desktop_command(*arguments, input_text=xml).stdout

    def make_command_line_xml(self):
        return self.attach_desktop("guest", self.xml, "--target-version", "9.0")

    def make_native_xml(self):
        xml = self.attach_desktop("guest", self.xml, "--target-version", "11.3")
        return re.sub("<reconnect [^>]*>", "", xml)  # libvirt 9.0 lacks it.

    def run_virsh(self, *arguments):
        return self.libvirt.run_virsh(*arguments).stdout

    def get_virsh_error(self, *arguments):
        return self.libvirt.run_virsh(*arguments, expected_code=1).stderr

    def define_domain(self, xml):
        path = self.cluster.directory / "domain.xml"
        path.write_text(xml)
        self.run_virsh("define", "--validate", path)

    def define_clone(self):
        """Like virt-clone, which keeps the metadata and every disk that it cannot copy."""
        xml = self.xml.replace("<name>guest<", "<name>clone<")
        self.define_domain(xml.replace(f"<uuid>{GUEST_UUID}<", f"<uuid>{uuid.uuid4()}<"))

    def write_other_hook(self, name, script):
        path = self.hook_path.with_name(name)
        path.write_text(f"#!/bin/sh\ncat >/dev/null\n{script}\n")
        path.chmod(0o755)
        return path

    def start_and_write(self):
        self.run_virsh("start", "guest")
        assert not self.has_write()
        self.write_marker()

    def write_marker(self):
        with connect_nbd(self.uri) as disk:
            disk.pwrite(MARKER, MARKER_OFFSET)

    def wait_for_run_metadata(self):
        wait_until(lambda: "boot-id" in self.run_virsh("dumpxml", "guest"), "the run's metadata")

    def has_write(self):
        with connect_nbd(self.uri) as disk:
            return disk.pread(len(MARKER), MARKER_OFFSET) == MARKER

    def require_release(self, release):
        actual = re.search(r"daemon: (\d+)\.(\d+)", self.run_virsh("version", "--daemon"))
        if tuple(map(int, actual.groups())) < release:
            pytest.skip(f"needs libvirt {release}")


@pytest.fixture
def make_host(cluster):
    if not can_create_namespaces():
        pytest.skip("this machine does not permit user namespaces")
    cluster.publish_image("base", b"\x01" * MIB)

    def make_host(program=BOOTCACHE, prefix=(), **options):
        [agent] = cluster.register_host(roles=["agent"])
        agent.arguments[:1] = [*prefix, program]
        agent.start()
        return Host(cluster, len(cluster.agents) - 1, **options)

    return make_host


@pytest.fixture
def host(make_host):
    return make_host()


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


def test_offline_migration_succeeds_and_the_leftover_desktop_is_reported(cluster, make_host):
    def get_reports():
        options = {"variables": source.libvirt.variables, "expected_code": None}
        return [source.run_desktop_command("list", **options).stderr,
                cluster.run_command("diagnose", "--run-directory", source.agent.run_directory,
                                    **options).stdout]

    source, destination = make_host(), make_host()
    destination.run_virsh("undefine", "guest")
    destination.run_desktop_command("delete", "guest")
    source.start_and_write()
    source.wait_for_run_metadata()
    source.run_virsh("destroy", "guest")
    assert not any("leftover" in report for report in get_reports())
    source.run_virsh("migrate", "--offline", "--persistent", "--undefinesource", "guest",
                     destination.libvirt.uri, f"unix://{cluster.directory}/migration")
    assert all("bootcache desktop delete guest" in report for report in get_reports())
    assert source.has_write()
    source.run_desktop_command("delete", "guest")
    assert not any("leftover" in report for report in get_reports())

    # Only these hosts differ in their run directories.
    xml = destination.run_virsh("dumpxml", "guest")
    destination.define_domain(
        xml.replace(str(source.agent.run_directory), str(destination.agent.run_directory)))
    destination.start_and_write()


def test_offline_migration_of_a_domain_defined_from_live_xml_names_the_remedy(cluster, make_host):
    source, destination = make_host(), make_host()
    source.start_and_write()
    source.wait_for_run_metadata()
    source.define_domain(source.run_virsh("dumpxml", "guest"))
    source.run_virsh("destroy", "guest")
    arguments = ["migrate", "--offline", "--persistent", "guest", destination.libvirt.uri,
                 f"unix://{cluster.directory}/migration"]
    assert "desktop config" in source.get_virsh_error(*arguments)
    source.define_domain(source.attach_desktop("guest", source.run_virsh("dumpxml", "guest")))
    source.run_virsh(*arguments)


@pytest.mark.parametrize("is_qemu_visible", [False, True])
def test_live_migration_without_the_run_label_is_refused(cluster, make_host, is_qemu_visible):
    prefix = ["unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]
    source, destination = make_host(), make_host(prefix=[] if is_qemu_visible else prefix)
    destination.start_and_write()
    destination.run_virsh("destroy", "guest")
    source.start_and_write()
    source.wait_for_run_metadata()
    path = cluster.directory / "migration.xml"
    xml = re.sub("<bootcache-run:run [^>]*>", "",
                 source.run_virsh("dumpxml", "--migratable", "guest"))
    path.write_text(xml.replace(str(source.agent.run_directory),
                                str(destination.agent.run_directory)))
    error = source.get_virsh_error("migrate", "--live", "--unsafe", "--xml", path, "guest",
                                   destination.libvirt.uri, f"unix://{cluster.directory}/migration")
    assert "migration and snapshot revert are unsupported" in error
    assert source.run_virsh("domstate", "guest").strip() == "running"
    assert source.has_write() and destination.has_write()
    destination.agent.kill()  # unshare does not forward SIGTERM.


def test_restart_after_power_off_is_refused(host):
    def add_restart(xml):
        return xml.replace("<devices>", "<on_poweroff>restart</on_poweroff><devices>")

    result = host.run_desktop_command("config", "guest", "--domain", "-", expected_code=1,
                                      input_text=add_restart(host.xml))
    assert "on_poweroff" in result.stderr
    host.define_domain(add_restart(host.xml))
    assert "on_poweroff" in host.get_virsh_error("start", "guest")


@pytest.mark.parametrize("operation", ["prepare", "start", "started"])
@pytest.mark.parametrize("other_hook_name", ["a-earlier", "z-later"])
def test_start_that_another_hook_fails_changes_nothing(cluster, host, operation, other_hook_name):
    def fail_start():
        path = host.write_other_hook(other_hook_name, f'[ "$2" != {operation} ]')
        host.get_virsh_error("start", "guest")
        path.unlink()
        assert host.has_write()

    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("managedsave", "guest")
    fail_start()
    host.run_virsh("start", "guest")
    host.run_virsh("destroy", "guest")
    fail_start()
    host.start_and_write()


def test_two_copies_of_the_hook_act_as_one(host):
    shutil.copy(host.hook_path, host.hook_path.with_suffix(".dpkg-dist"))
    host.start_and_write()
    host.wait_for_run_metadata()
    for _ in range(2):
        host.run_virsh("managedsave", "guest")
        host.run_virsh("start", "guest")
        assert host.has_write()
    host.run_virsh("destroy", "guest")
    host.start_and_write()


def test_save_while_the_agent_is_down_protects_the_disk(cluster, host):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    # QEMU needs the agent to flush its disk, so only the hook misses the agent.
    hook = host.hook_path.read_text()
    host.hook_path.write_text(hook.replace(" -- ", f" --run-directory {cluster.directory} -- "))
    host.run_virsh("save", "guest", path)
    host.hook_path.write_text(hook)
    host.agent.restart()
    assert "--force" in host.run_desktop_command("reset", "guest", expected_code=1).stderr
    assert "--force" in host.get_virsh_error("start", "guest")
    host.run_virsh("restore", path)
    assert host.has_write()


@pytest.mark.parametrize("operation", "restore prepare start started stopped release".split())
@pytest.mark.parametrize("is_upgrade", [False, True])
def test_agent_is_killed_or_upgraded_before_a_hook_call(cluster, make_host, operation, is_upgrade):
    def run_with_restart(*arguments):
        """An earlier hook pauses the call until the test has killed the agent."""
        os.mkfifo(fifo_path)
        with ThreadPoolExecutor() as pool:
            command = pool.submit(host.run_virsh, *arguments, "guest")
            wait_until(lambda: command.done() or paused_path.exists(), "the hook call")
            if paused_path.exists():
                with fifo_path.open("w"):
                    host.agent.kill()
                host.agent.arguments[0] = BOOTCACHE
                host.agent.start()
            command.result()
        fifo_path.unlink()
        paused_path.unlink(missing_ok=True)

    if is_upgrade and not PREVIOUS_BINARY_DIRECTORY:
        pytest.skip("needs TEST_PREVIOUS_BINARY_DIRECTORY")
    host = make_host(program=f"{PREVIOUS_BINARY_DIRECTORY}/bootcache" if is_upgrade else BOOTCACHE)
    fifo_path, paused_path = cluster.directory / "fifo", cluster.directory / "paused"
    host.write_other_hook("a-earlier", f"""
        if [ "$2" = {operation} ] && [ -p {fifo_path} ]; then
          touch {paused_path}; cat {fifo_path}
        fi""")
    host.start_and_write()
    host.wait_for_run_metadata()
    run_with_restart("managedsave")
    assert "--force" in host.run_desktop_command("reset", "guest", expected_code=1).stderr
    run_with_restart("start")
    assert host.has_write()
    run_with_restart("destroy")
    assert host.has_write()
    run_with_restart("start")
    assert not host.has_write()


def test_qemu_opens_its_disk_although_the_agent_is_down(cluster, host):
    host.define_domain(host.make_command_line_xml())
    host.start_and_write()
    host.run_virsh("destroy", "guest")
    fifo_path = cluster.directory / "fifo"
    os.mkfifo(fifo_path)
    host.write_other_hook("z-later", f'[ "$2" != start ] || cat {fifo_path}')
    with ThreadPoolExecutor() as pool, socket.socket(socket.AF_UNIX) as listener:
        start = pool.submit(host.run_virsh, "start", "guest")
        with fifo_path.open("w"):
            host.agent.kill()
            # Stands in for an agent that is killed during QEMU's handshake.
            socket_path = host.agent.run_directory / "guest.sock"
            socket_path.unlink()
            listener.bind(str(socket_path))
            listener.listen()
        listener.settimeout(TIMEOUT_SECONDS)
        listener.accept()[0].close()
        listener.close()
        host.agent.start()
        start.result()
    assert not host.has_write()


@pytest.mark.parametrize("is_other_guest_saved", [False, True])
def test_restore_is_refused_on_another_host(cluster, make_host, is_other_guest_saved):
    source, other = make_host(), make_host()
    other.start_and_write()
    if is_other_guest_saved:
        other.run_virsh("save", "guest", cluster.directory / "other.save")
    else:
        other.run_virsh("destroy", "guest")
    source.start_and_write()
    if is_other_guest_saved:
        source.wait_for_run_metadata()
    path = cluster.directory / "guest.save"
    source.run_virsh("save", "guest", path)
    assert "does not have the disk" in other.get_virsh_error("restore", path)
    source.run_virsh("restore", path)
    assert source.has_write()


def test_save_image_is_refused_after_the_guest_has_run_again(cluster, host):
    older, newer = cluster.directory / "older.save", cluster.directory / "newer.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", older)
    host.run_virsh("restore", older)
    host.run_virsh("save", "guest", newer)
    assert "epoch=1" in host.get_virsh_error("restore", older)
    host.run_virsh("restore", newer)
    host.run_virsh("destroy", "guest")
    assert "does not have the disk" in host.get_virsh_error("restore", newer)


def test_restore_with_replaced_xml_needs_the_run_of_the_last_save(cluster, host):
    older, newer = cluster.directory / "older.save", cluster.directory / "newer.save"
    xml_path = cluster.directory / "restore.xml"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", older)
    host.run_virsh("restore", older)
    host.run_virsh("save", "guest", newer)
    host.agent.restart()
    older_xml, newer_xml = (host.run_virsh("save-image-dumpxml", path) for path in [older, newer])
    for xml in [re.sub("<bootcache-run:run [^>]*>", "", older_xml), older_xml]:
        xml_path.write_text(xml)
        assert "epoch=2" in host.get_virsh_error("restore", older, "--xml", xml_path)
    xml_path.write_text(newer_xml)
    host.run_virsh("restore", newer, "--xml", xml_path)
    assert host.has_write()


def test_transient_domain_without_a_uuid_is_created_again_unless_it_is_saved(cluster, host):
    xml_path, save_path = cluster.directory / "transient.xml", cluster.directory / "guest.save"
    host.run_virsh("undefine", "guest")
    xml_path.write_text(host.attach_desktop("guest", re.sub("<uuid>.*", "", DOMAIN_XML)))
    for stop_arguments in [["destroy", "guest"], ["save", "guest", save_path]]:
        host.run_virsh("create", xml_path)
        assert not host.has_write()
        with connect_nbd(host.uri) as disk:
            disk.pwrite(MARKER, MARKER_OFFSET)
        host.run_virsh(*stop_arguments)
        host.agent.restart()
    assert "--force" in host.get_virsh_error("create", xml_path)
    host.run_virsh("restore", save_path)
    assert host.has_write()


@pytest.mark.parametrize("is_managed", [False, True])
def test_disk_of_a_saved_guest_changes_only_by_force(cluster, host, is_managed):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    host.run_virsh(*["managedsave", "guest"] if is_managed else ["save", "guest", path])
    host.agent.restart()
    for command in ["reset", "delete"]:
        assert "--force" in host.run_desktop_command(command, "guest", expected_code=1).stderr
    if not is_managed:
        assert "--force" in host.get_virsh_error("start", "guest")
    with connect_nbd(host.uri) as disk, pytest.raises(nbd.Error):
        disk.zero(len(MARKER), MARKER_OFFSET)
    assert host.has_write()

    host.run_desktop_command("reset", "guest", "--force")
    subprocess.run(["qemu-img", "info", host.uri], check=True, capture_output=True)
    resume = ["start", "guest"] if is_managed else ["restore", path]
    assert "does not have the disk" in host.get_virsh_error(*resume)


def test_power_on_after_removing_the_managed_save_gets_a_clean_disk(host):
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.run_virsh("managedsave-remove", "guest")
    host.start_and_write()


def test_guest_resumes_although_its_managed_save_was_not_reported(host):
    host.start_and_write()
    host.hook_path.chmod(0o644)
    host.run_virsh("managedsave", "guest")
    host.hook_path.chmod(0o755)
    host.run_virsh("start", "guest")
    assert host.has_write()


def test_managed_save_survives_a_start_while_the_agent_is_down(host):
    host.start_and_write()
    host.run_virsh("managedsave", "guest")
    host.agent.stop()
    host.hook_path.write_text(host.hook_path.read_text().replace(" -- ", " --agent-timeout 1s -- "))
    assert "check that an agent is running" in host.get_virsh_error("start", "guest")
    host.agent.start()
    host.run_virsh("start", "guest")
    assert host.has_write()


def test_restore_that_fails_can_be_repeated(cluster, host):
    path, truncated_path = cluster.directory / "guest.save", cluster.directory / "truncated.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", path)
    truncated_path.write_bytes(path.read_bytes()[:path.stat().st_size // 2])
    host.get_virsh_error("restore", truncated_path)
    host.run_desktop_command("reset", "guest", expected_code=1)
    host.run_virsh("restore", path)
    assert host.has_write()


def test_restore_whose_failure_was_not_reported_can_be_repeated(cluster, host):
    path = cluster.directory / "guest.save"
    host.start_and_write()
    host.wait_for_run_metadata()
    host.run_virsh("save", "guest", path)
    hook = host.hook_path.read_text()
    host.hook_path.write_text(hook.replace(
        "\n", "\ncase $2 in started | stopped | release) exit 1 ;; esac\n", 1))
    host.get_virsh_error("restore", path)
    host.hook_path.write_text(hook)
    assert "--force" in host.get_virsh_error("start", "guest")
    host.run_desktop_command("reset", "guest", expected_code=1)
    host.run_virsh("restore", path)
    assert host.has_write()


def test_domain_whose_disk_is_another_desktop_is_refused(host):
    host.run_desktop_command("create", "other", "--image", "base")
    for xml in [host.xml, host.make_native_xml()]:
        host.define_domain(xml.replace(' id="guest"', ' id="other"'))
        assert "'other' is not a disk" in host.get_virsh_error("start", "guest")


@pytest.mark.parametrize("is_internal", [False, True])
def test_snapshot_revert_is_refused_and_keeps_the_writes(cluster, host, is_internal):
    host.require_release((11, 3))
    # With a plain NBD disk, libvirt itself refuses the snapshot or the revert.
    host.xml = host.make_command_line_xml()
    host.define_domain(host.xml)
    arguments = ["--memspec", cluster.directory / "memory"]
    if is_internal:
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
    assert cause in cluster.agents[agent_index].log_path.read_text()
    assert first.is_running()
