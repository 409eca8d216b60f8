"""Checks which reads the array logs after a hang."""

import socket

import pytest
from processes import TIMEOUT_SECONDS, wait_until

from .array_server import COMMAND_READ, OPTION, OPTION_GO, REQUEST, ArrayServer
from .content import BLOCK_SIZE
from .record import read_events

COMMAND_DISCONNECT = 2


@pytest.mark.parametrize("is_closed, expected_faults", [
    (False, ["array_hang", None]),
    (True, ["array_hang"]),
])
def test_read_queued_behind_a_hang_is_logged_unless_its_client_has_closed(
    tmp_path, is_closed, expected_faults
):
    export_name = b"image.raw"
    (tmp_path / export_name.decode()).write_bytes(bytes(BLOCK_SIZE))
    payload = len(export_name).to_bytes(4, "big") + export_name + bytes(2)
    handshake = bytes(4) + OPTION.pack(OPTION_GO, len(payload)) + payload
    read_request = REQUEST.pack(COMMAND_READ, 0, 0, BLOCK_SIZE)
    with ArrayServer(("127.0.0.1", 0), "host1/node", tmp_path, tmp_path) as server:
        server.fault = "array_hang"
        with socket.create_connection(server.server_address, TIMEOUT_SECONDS) as client:
            client.sendall(handshake + 2 * read_request + REQUEST.pack(COMMAND_DISCONNECT, 0, 0, 0))
            wait_until(lambda: server.record_path.stat().st_size, "the first read")
            if is_closed:
                client.shutdown(socket.SHUT_WR)
            server.fault = None
            while client.recv(BLOCK_SIZE):
                pass
        server.shutdown()
    assert [event["fault"] for event in read_events(server.record_path)] == expected_faults
