"""Oversized and malformed requests on an agent's control socket (docs/formats/rpc.md)."""

import re
import socket
import struct
from pathlib import Path

import pytest

from local_cluster import KIB, MIB
from processes import TIMEOUT_SECONDS

PREAMBLE = b"BCRP" + struct.pack("<HH", 1, 1)
FRAME_HEADER = struct.Struct("<IBBxxQQ")
METHOD_REQUEST, METHOD_REPLY, ERROR_REPLY = 5, 9, 10


@pytest.fixture
def control_stream(cluster):
    cluster.start_hosts(roles=["agent"])
    [path] = [path for path in cluster.agents[0].run_directory.iterdir() if path.is_socket()]
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(TIMEOUT_SECONDS)
        client.connect(str(path))
        client.sendall(PREAMBLE)
        with client.makefile("rwb") as stream:
            yield stream


def call_method(stream, method, argument):
    """Return the type and the text of the reply."""
    body = b"".join(struct.pack("<I", len(text)) + text for text in (method, argument))
    stream.write(FRAME_HEADER.pack(len(body), METHOD_REQUEST, 0, 1, 0) + body)
    stream.flush()
    if stream.peek().startswith(b"BCRP"):
        assert stream.read(len(PREAMBLE)) == PREAMBLE
    length, frame_type, *_ = FRAME_HEADER.unpack(stream.read(FRAME_HEADER.size))
    return frame_type, stream.read(length)[4:].decode(errors="replace")


def get_peak_rss_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB


@pytest.mark.release_only
@pytest.mark.parametrize("prefix, unit, length, expected_text", [
    (b"", b"[", 60 * MIB, "the limit is 1048576"),
    (b"", b"[", MIB, "nesting exceeds"),
    (b"[", b"{},", MIB - 4, "invalid JSON"),
    (b'"', b"x", MIB - 1, "invalid JSON"),
])
def test_invalid_json_gets_a_short_refusal_in_little_memory(
    cluster, control_stream, prefix, unit, length, expected_text
):
    initial_rss_bytes = get_peak_rss_bytes(cluster.agents[0])
    argument = prefix + unit * (length // len(unit))
    frame_type, text = call_method(control_stream, b"list_desktops", argument)
    assert get_peak_rss_bytes(cluster.agents[0]) - initial_rss_bytes < 16 * MIB
    assert frame_type == ERROR_REPLY and expected_text in text and len(text) < KIB
    assert call_method(control_stream, b"status", b"")[0] == METHOD_REPLY


def test_valid_but_deeply_nested_json_is_refused(control_stream):
    argument = b"[" * 500_000 + b"]" * 500_000
    frame_type, text = call_method(control_stream, b"get_locations", argument)
    assert frame_type == ERROR_REPLY and "nesting exceeds" in text


def test_long_frame_of_another_type_is_refused_before_its_body(control_stream):
    control_stream.write(FRAME_HEADER.pack(60 * MIB, METHOD_REPLY, 0, 1, 0))
    control_stream.flush()
    assert control_stream.read() in (b"", PREAMBLE)
