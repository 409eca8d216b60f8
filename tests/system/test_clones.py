"""docs/image-files.md, command by command, with systemd, libvirt and AppArmor."""

import contextlib
import os
import re
import shlex

from debian_site import KEY_PATH, read_commands
from tiny_guest import make_domain_xml

MOUNT_DIRECTORY = "/var/lib/bootcache/images"
STORM = ("--hosts 2 --desktops 24 --images 1 --window 180s --think-time 20s --image-size 48MiB "
         "--application-size 4MiB --boot-size 2MiB")
CONSOLE_PATH = "/var/log/libvirt/qemu/alice.console"


def follow_section(machine, heading, commands=slice(None)):
    for command in read_commands(heading, "image-files.md")[commands]:
        machine.run_script(command.replace("campus", "clone"))


@contextlib.contextmanager
def run_storm(site):
    """Replay cold boots on both hosts, from before the `with` block until after it."""
    site.hv01.run_script(f"""
        systemd-run --unit array bootcache-bench array {STORM} --listen {site.hv01.address}:10809
        until ss --listening --numeric --tcp | grep -q :10809; do sleep 1; done
        bootcache-bench prepare {STORM} --array {site.hv01.address}:10809 \
          --repository /srv/bootcache --key-file {KEY_PATH}""")
    for index, host in enumerate([site.hv01, site.hv02]):
        host.run_script(f"""systemd-run --unit storm --property StandardOutput=file:/root/storm \
            bootcache-bench replay {STORM} --host-index {index} --run-directory /run/bootcache""")
    site.run_on_hosts("until bootcache boot list | grep -q image-0; do sleep 1; done")
    yield
    site.run_on_hosts("systemctl is-active storm")
    site.run_on_hosts("""while systemctl is-active --quiet storm; do sleep 5; done
                         grep 'Verification *passed' storm""")
    site.hv01.run_script("bootcache image remove image-0; systemctl stop array")


def test_reads_survive_kills_restarts_stops_and_an_upgrade(site):
    def check_readers():
        """Wait until each reader has completed a round that started after this call."""
        host.run_script("""for _ in 1 2; do
                             rm -f round-*
                             until [ -e round-direct ] && [ -e round-nocache ]; do
                               systemctl is-active --quiet reader-direct
                               systemctl is-active --quiet reader-nocache
                               sleep 1
                             done
                           done""")

    host = site.hv01
    site.mount_versions()
    host.run_script("""
        head -c 4M /dev/urandom >survivor.raw
        bootcache image publish survivor survivor.raw
        path=$(bootcache image path survivor)
        setpriv --reuid libvirt-qemu --regid libvirt-qemu --clear-groups head -c1 $path >/dev/null
        if setpriv --reuid nobody --regid nogroup --clear-groups head -c1 $path; then exit 1; fi
        echo 'exec 3<$1
              while dd if=/dev/fd/3 iflag=$2 bs=64k status=none | cmp - survivor.raw; do
                touch round-$2
              done' >reader
        for flag in direct nocache; do
          systemd-run --unit reader-$flag --same-dir --property CPUWeight=1 sh reader $path $flag
        done""")
    check_readers()

    for unit in ["agent", "agent", "mount", "agent"]:
        host.run_script(f"systemctl kill --kill-whom main --signal KILL bootcache-{unit}; sleep 2")
        host.wait_for_success(f"systemctl is-active bootcache-{unit}")
        check_readers()
    for _ in range(int(os.environ.get("TEST_KILL_COUNT", 0))):
        host.run_script("""systemctl kill --kill-whom main --signal KILL bootcache-agent
                           stat --file-system /var/lib/bootcache/images >/dev/null""")
        check_readers()
    for command in ["systemctl restart bootcache-agent bootcache-mount",
                    "systemctl stop bootcache-agent; sleep 35; systemctl start bootcache-agent",
                    "systemctl stop bootcache-mount; systemctl start bootcache-mount\n"
                    "systemctl restart bootcache-agent",
                    "dpkg --install bootcache_test.deb"]:
        host.run_script(command)
        check_readers()
    host.run_script(f"""systemctl stop reader-direct reader-nocache
                        [ $(grep -c {MOUNT_DIRECTORY} /proc/mounts) = 1 ]""")


def test_clone_is_saved_reverted_migrated_published_and_detached(site):
    site.mount_versions()
    site.run_on_hosts("""
        echo 'auth_tcp = "none"\nhost_uuid = "'$(cat /proc/sys/kernel/random/uuid)'"' \
          >>/etc/libvirt/libvirtd.conf
        systemctl stop libvirtd
        systemctl start libvirtd-tcp.socket libvirtd""")
    source, destination = site.hv02, site.hv01
    site.hv01.run_script("bootcache image publish clone bios/golden.qcow2")
    xml = re.sub("<disk.*</disk>", "", make_domain_xml("alice", "bios"), flags=re.DOTALL)
    source.run_script(f"virsh define /dev/stdin <<<{shlex.quote(xml)}")

    follow_section(source, "Create a persistent desktop")
    source.wait_for_success(f"grep -a 'GUEST version=1' {CONSOLE_PATH}")
    assert "(enforce)" in source.run_script(
        "cat /proc/$(pidof -s qemu-system-x86_64)/attr/current").stdout
    assert re.search("alice .*clone@1", source.run_script("bootcache boot list").stdout)
    follow_section(source, "Save, snapshot and revert")

    follow_section(destination, "Evacuate a host", slice(0, 1))
    [migration] = read_commands("Evacuate a host", "image-files.md")[1:]
    with run_storm(site):
        source.run_script(migration.replace("ssh://hv02", "tcp://hv01"))  # No SSH server runs.
    destination.run_script("virsh destroy alice")
    follow_section(destination, "Publish an edited clone")
    destination.run_script(f"rm {CONSOLE_PATH}; virsh start alice")
    follow_section(destination, "Detach a desktop from bootcache")
    destination.wait_for_success(f"grep -a 'GUEST version=1' {CONSOLE_PATH}")
    destination.run_script("""virsh destroy alice
        cd /var/lib/libvirt/images
        qemu-img compare alice-full.qcow2 $(bootcache image path clone@2)""")
    for result in site.run_on_hosts("dmesg | sed -n '/apparmor=.DENIED.*bootcache/p'"):
        assert result.stdout == ""
