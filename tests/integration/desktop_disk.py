"""Blocking access to a desktop's disk over either front end."""

import contextlib
import time

from audit.content import MAX_REQUEST_LENGTH
from audit.nbd_client import NbdClient
from audit.record import Request
from audit.vhost_user_client import VhostUserClient
from processes import TIMEOUT_SECONDS


class RequestError(Exception):
    """The agent answered a request with an error."""


def get_deadline():
    return time.monotonic() + TIMEOUT_SECONDS


class Disk:
    def __init__(self, client):
        self._client = client
        self.alignment = client.alignment
        self.size = client.connect(get_deadline())

    def run_request(self, *fields):
        """Run the Request that has `fields`, and return the bytes of a read."""
        [(_, reply)] = self._client.execute_requests({0: Request(*fields)}, get_deadline())
        if isinstance(reply, str):
            raise RequestError(reply)
        return reply

    def read_content(self):
        return b"".join(
            self.run_request("read", offset, min(MAX_REQUEST_LENGTH, self.size - offset))
            for offset in range(0, self.size, MAX_REQUEST_LENGTH)
        )


@contextlib.contextmanager
def connect_disk(address):
    """Yield the Disk at an NBD URI or vhost-user socket path. A refusal is a ConnectionError."""
    client = NbdClient(address) if "://" in address else VhostUserClient(address)
    try:
        yield Disk(client)
    finally:
        client.disconnect()


def read_disk(address):
    with connect_disk(address) as disk:
        return disk.read_content()
