"""Runs the commands of docs/operations.md for one guest."""

import re
import shlex

from debian_site import read_commands
from tiny_guest import make_domain_xml

WRITING_COMMAND = re.compile(
    "bootcache (host|image (publish|promote|rollback|remove|prune)|desktop reset --label)"
)


class ManualRunner:
    """Each command runs once: on hv01 if it writes the repository, and otherwise on `host`.

    `name` replaces the manual's names for the guest, the image and the label.
    """

    def __init__(self, site, host, firmware, name):
        self._site = site
        self._host = host
        self._firmware = firmware
        self._name = name
        self.booted_versions = []
        self.transcript = ""

    def define_guest(self):
        self.run_command("cp golden.qcow2 /var/lib/libvirt/images/b12-01.qcow2")
        xml = make_domain_xml("b12-01", self._firmware)
        self.run_command(f"virsh define /dev/stdin <<<{shlex.quote(xml)}")

    def run_command(self, command):
        machine = self._site.hv01 if WRITING_COMMAND.match(command) else self._host
        command = re.sub("b12-01|campus|B12", self._name, command).replace("hv01", self._host.name)
        command = command.replace(" --record", "")  # It refuses a guest without a real boot.
        console_path = f"/var/log/libvirt/qemu/{self._name}.console"
        is_start = command.startswith("virsh start")
        if is_start:
            machine.run_script(f"rm -f {console_path}")
        output = machine.run_script(f"cd {self._firmware}; {command}").stdout
        self.transcript += output
        if is_start:
            console = machine.wait_for_success(f"grep -ao 'GUEST version=[0-9]' {console_path}")
            self.booted_versions.append(int(console.stdout.split("=")[1]))
        return output

    def follow_section(self, heading):
        for command in read_commands(heading):
            if "image warm" in command:  # The manual has the operator use the pilot first.
                self._host.wait_for_success(
                    f"bootcache boot list | grep '{self._name}@2 *finished'")
            if "image rollback" in command:  # The manual has no boot of the promoted version.
                self.run_command("virsh start b12-01")
            self.run_command(command)

    def power_cycle_guest(self):
        self.run_command("virsh destroy b12-01")
        self.run_command("virsh start b12-01")
