"""Runs QEMU's NBD client without a guest."""

import subprocess

from common import WORK_DIRECTORY


class QemuIo:
    """A qemu-io process that runs `commands` on a desktop's socket."""

    def __init__(self, socket_path, commands):
        self.output_path = WORK_DIRECTORY / "qemu-io.out"
        with self.output_path.open("w") as output:
            self.process = subprocess.Popen(
                ["stdbuf", "-oL", "qemu-io", "-r", "-f", "raw", f"nbd+unix:///?socket={socket_path}",
                 *(f"--cmd={command}" for command in commands)], stdout=output)

    def count_completed_reads(self, offset):
        return self.output_path.read_text().count(f"bytes at offset {offset}\n")
