"""An NFS server and two hypervisor hosts, which run the commands of docs/operations.md.

hv01 can write the repository. hv02 has a read-only export with root_squash.
"""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from debian_machine import DebianMachine
from linux_guest import run_tool
from processes import PROJECT_DIRECTORY
from tiny_guest import build_image

KEY_PATH = "/etc/bootcache/cluster.key"


def read_section(page, heading):
    manual = (PROJECT_DIRECTORY / "docs" / page).read_text()
    return manual.split(f"\n## {heading}\n")[1].split("\n## ")[0]


def read_code_blocks(page, heading, language):
    return re.findall(f"```{language}\n(.*?)```", read_section(page, heading), re.DOTALL)


def read_commands(heading, page="operations.md"):
    """Return the lines of a section's sh blocks, and its inline `bootcache image` commands."""
    matches = re.findall("```sh\n(.*?)```|`(bootcache image .*?)`",
                         read_section(page, heading), re.DOTALL)
    assert matches, f"section '{heading}' has no command"
    return [line for block, inline in matches for line in (block or inline).splitlines()]


@dataclass
class Site:
    nfs_version: str
    array: DebianMachine
    hv01: DebianMachine
    hv02: DebianMachine

    def run_on_hosts(self, script):
        with ThreadPoolExecutor() as executor:
            return list(executor.map(lambda host: host.run_script(script), [self.hv01, self.hv02]))

    def mount_versions(self):
        self.run_on_hosts("\n".join(read_commands("Mount the versions", "image-files.md")))

    def list_versions(self, image_name):
        versions = json.loads(self.hv01.run_script("bootcache image list --json").stdout)
        return {entry["version"] for entry in versions if entry["name"] == image_name}

    def install_bootcache(self):
        for command in read_commands("Install"):
            if "cluster init" in command:
                self.hv01.run_script(command)
                key = self.hv01.run_script(f"base64 -w0 {KEY_PATH}").stdout
                self.hv02.run_script(f"umask 077; base64 -d <<<{key} >{KEY_PATH}")
            elif "host add" in command:
                self.hv01.run_script(command)
                self.hv01.run_script(command.replace("hv01", "hv02"))
            elif "removal.timer" in command:
                self.hv01.run_script(command)
            else:
                self.run_on_hosts(command)


def build_home_disk(system_directory, directory):
    """Write home.ext4, which each machine mounts at /root."""
    home = directory / "home"
    for firmware in ["bios", "uefi"]:
        (home / firmware).mkdir(parents=True)
        for version, name in enumerate(["golden", "patched", "week3", "week4", "week5"], 1):
            build_image(home / firmware / f"{name}.qcow2", firmware, version)
        build_image(home / firmware / "read-only.qcow2", firmware, 1, is_read_only=True)
    shutil.copy(PROJECT_DIRECTORY / "tests/system/nova_instance.py", home)
    for path in [home, home / "bios", home / "uefi"]:
        shutil.copy(system_directory / "bootcache.deb", path / "bootcache_test.deb")
    run_tool("/sbin/mkfs.ext4", "-q", "-d", home, directory / "home.ext4", "1G")


def start_site(stack, release, nfs_version, directory):
    """Return a Site without bootcache. The ExitStack `stack` stops its machines."""
    system_directory = PROJECT_DIRECTORY / f"build/system-{release}"
    assert (system_directory / "checksum").exists(), f"run tests/system/prepare {release}"
    build_home_disk(system_directory, directory)

    def connect_hub(host_name, is_server):
        return [
            "-netdev", f"stream,id={host_name},server={'on' if is_server else 'off'},"
                       f"addr.type=unix,addr.path={directory}/{host_name}.link",
            "-netdev", f"hubport,id={host_name}-port,hubid=0,netdev={host_name}",
        ]

    links = {"array": connect_hub("hv01", True) + connect_hub("hv02", True),
             "hv01": connect_hub("hv01", False), "hv02": connect_hub("hv02", False)}
    machines = []
    for index, (name, arguments) in enumerate(links.items(), 1):
        machines.append(DebianMachine(name, index, system_directory, directory, arguments))
        stack.callback(machines[-1].close)
        # QEMU listens on the links after the agent's socket, and a host connects only once.
        machines[0].qemu.wait_while_running(lambda: len(list(directory.glob("*.link"))) == 2,
                                            "the sockets of both links")
    addresses = "".join(f"{machine.address} {machine.name}\n" for machine in machines)
    for machine in machines:
        machine.wait_for_boot()
        machine.run_script(f"""
            echo '127.0.0.1 localhost\n{addresses}' >/etc/hosts
            cd /etc/systemd/network
            echo '[Match]\nName=eth0\n[Network]\nAddress={machine.address}/24' >eth0.network
            systemctl enable --now --no-reload systemd-networkd systemd-networkd-wait-online
            echo '/dev/vdb /root ext4' >/etc/fstab
            mount /root""")
    site = Site(nfs_version, *machines)
    [export] = read_code_blocks("publishing.md", "NFS", "text")
    site.array.run_script(f"""
        grep -x manage-gids=y /etc/nfs.conf
        truncate --size 1G /srv/array.xfs
        mkfs.xfs -q /srv/array.xfs
        mount --mkdir /srv/array.xfs /srv/bootcache
        echo '{export}' >/etc/exports
        systemctl restart nfs-server""")
    site.run_on_hosts(f"""
        echo 'array:/srv/bootcache /srv/bootcache nfs vers={nfs_version}' >>/etc/fstab
        mount --mkdir /srv/bootcache""")
    return site
