"""A Debian machine from tests/system/prepare, under TCG, controlled through qemu-guest-agent."""

import base64
import json
import socket
import subprocess

from processes import Process, wait_until

COMMAND_TIMEOUT_SECONDS = 600


class DebianMachine:
    """Its only network is the hub that `network_arguments` extend. Its writes are discarded."""

    def __init__(self, name, index, system_directory, directory, network_arguments):
        self.name = name
        self.address = f"10.0.0.{index}"
        self._socket_path = directory / f"{name}.agent"
        self._socket = socket.socket(socket.AF_UNIX)
        self._stream = self._socket.makefile("rw")
        self.qemu = Process([
            "qemu-system-x86_64", "-accel", "tcg", "-m", "2G", "-nodefaults",
            "-display", "none", "-serial", "stdio", "-snapshot",
            "-kernel", system_directory / "vmlinuz", "-initrd", system_directory / "initrd.img",
            # With cx16, a guest's slab allocator can panic under QEMU 7.2 (journal/system-test.md).
            "-append", "root=/dev/vda rw console=ttyS0 quiet no_timer_check net.ifnames=0 "
                       f"mitigations=off clearcpuid=cx16 systemd.hostname={name}",
            "-drive", f"file={system_directory}/disk,format=raw,if=virtio",
            "-drive", f"file={directory}/home.ext4,format=raw,if=virtio",
            "-chardev", f"socket,id=agent,path={self._socket_path},server=on,wait=off",
            "-device", "virtio-serial",
            "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0",
            "-nic", f"hubport,hubid=0,model=virtio-net-pci,mac=52:54:00:00:00:{index:02x}",
            *network_arguments,
        ], directory / f"{name}.log")
        self.qemu.spawn()
        self.qemu.wait_while_running(
            lambda: self._socket.connect_ex(str(self._socket_path)) == 0, "the agent's socket"
        )
        self._socket.settimeout(COMMAND_TIMEOUT_SECONDS)

    def wait_for_boot(self, previous_prompt_count=0):
        self.qemu.wait_while_running(
            lambda: self.qemu.read_log().count("login:") > previous_prompt_count,
            f"the login prompt of {self.name}", COMMAND_TIMEOUT_SECONDS)

    def reboot_machine(self):
        prompt_count = self.qemu.read_log().count("login:")
        self._send_request("guest-shutdown", {"mode": "reboot"})  # It has no reply.
        self.wait_for_boot(prompt_count)

    def _send_request(self, command, arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._stream,
              flush=True)

    def _call_agent(self, command, arguments):
        self._send_request(command, arguments)
        reply = json.loads(self._stream.readline())
        assert "return" in reply, reply
        return reply["return"]

    def run_script(self, script, expected_code=0):
        """Run `script` as root in /root. The result's stdout includes stderr."""
        process = self._call_agent("guest-exec", {
            "path": "/bin/bash", "arg": ["-ec", f"exec 2>&1; cd /root; {script}"],
            "env": ["PATH=/usr/sbin:/usr/bin", "HOME=/root"], "capture-output": True,
        })

        def get_exit_status():
            status = self._call_agent("guest-exec-status", process)
            return status["exited"] and status

        status = wait_until(get_exit_status, script, COMMAND_TIMEOUT_SECONDS, poll_interval=0.5)
        output = base64.b64decode(status.get("out-data", "")).decode(errors="replace")
        print(f"{self.name}# {script}\n{output}", end="")
        assert expected_code in (None, status.get("exitcode")), f"{self.name}# {script}\n{output}"
        return subprocess.CompletedProcess(script, status.get("exitcode"), output)

    def wait_for_success(self, script):
        """Repeat `script` until it exits with 0, and return that run's result."""

        def try_script():
            result = self.run_script(script, expected_code=None)
            return result.returncode == 0 and result

        return wait_until(try_script, script, COMMAND_TIMEOUT_SECONDS, poll_interval=5)

    def close(self):
        self.qemu.kill()
        self._stream.close()
        self._socket.close()
