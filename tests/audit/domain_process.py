"""A disk client with QEMU's arguments, by which an agent recognizes a virtual machine.

It reads one JSON value per line: null to read the marker, or the payload to write as the marker.
"""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from .marker_client import MarkerClient


class DomainProcess:
    """Without `qemu_arguments`, the agent takes the process for a tool such as qemu-img."""

    def __init__(self, address: str, timeout: float, qemu_arguments: list[str]) -> None:
        self._process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", sys.executable, "-m", "audit.domain_process",
             address, str(timeout), *qemu_arguments],
            cwd=Path(__file__).parents[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.is_open: bool = self._receive_reply()

    def run_request(self, payload_id: int | None = None) -> Any:
        print(json.dumps(payload_id), file=self._process.stdin, flush=True)
        return self._receive_reply()

    def close(self) -> None:
        self._process.communicate()

    def _receive_reply(self) -> Any:
        assert self._process.stdout
        return json.loads(self._process.stdout.readline())


def serve_requests(address: str, timeout: float) -> None:
    client = MarkerClient(address, timeout)
    is_open = client.open_disk()
    print(json.dumps(is_open), flush=True)
    for payload_id in map(json.loads, sys.stdin):
        if payload_id is not None:
            client.write_marker(payload_id)
        print(json.dumps(client.read_sectors()), flush=True)
    if is_open:
        client.close_disk()


if __name__ == "__main__":
    serve_requests(sys.argv[1], float(sys.argv[2]))
