"""A read-only NBD server for a repository, which logs each block read and can inject faults."""

import contextlib
import dataclasses
import errno
import hashlib
import os
import random
import select
import socketserver
import struct
import threading
import time
from pathlib import Path
from typing import BinaryIO

from .content import BLOCK_SIZE
from .record import ARRAY_FILE, FAULTS_FILE, append_event
from .starvation import MIN_DELAY_SECONDS

ARRAY_FAULTS = ("array_hang", "array_delay", "array_disconnect", "array_error", "array_corrupt")
PROBE_SIZES = (1, 4096)

GREETING = b"NBDMAGICIHAVEOPT\0\3"  # Fixed newstyle, no zeroes.
OPTION = struct.Struct(">8xII")
OPTION_GO = 7
OPTION_REPLY_MAGIC = 0x3E889045565A9
REPLY_ACK = 1
REPLY_INFO = 3
REPLY_UNSUPPORTED = 1 << 31 | 1
REPLY_UNKNOWN_EXPORT = 1 << 31 | 6
READ_ONLY_FLAGS = 3
REQUEST = struct.Struct(">6xHQQI")
COMMAND_READ = 0
SIMPLE_REPLY = struct.Struct(">IIQ")
SIMPLE_REPLY_MAGIC = 0x67446698


class ArrayServer(socketserver.ThreadingTCPServer):
    """Serves one daemon, `reader`, on its own port. `fault` is None or one of ARRAY_FAULTS."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self, address: tuple[str, int], reader: str, repository: Path, record_directory: Path
    ) -> None:
        super().__init__(address, ArrayConnection)
        self.reader = reader
        self.repository = repository
        self.catalog_directory = repository
        self.record_path = record_directory / ARRAY_FILE
        self.record_path.touch()
        self.fault: str | None = None
        threading.Thread(target=self.serve_forever, args=(0.1,), daemon=True).start()

    def locate_file(self, name: str) -> Path:
        return (self.catalog_directory if name.startswith("catalog") else self.repository) / name


class ArrayConnection(socketserver.StreamRequestHandler):
    server: ArrayServer
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError, TimeoutError), self._negotiate_export() as file:
            while True:
                command, cookie, offset, length = REQUEST.unpack(self._receive_bytes(REQUEST.size))
                if command != COMMAND_READ:
                    return
                self._serve_read(file, cookie, offset, length)

    def _receive_bytes(self, length: int) -> bytes:
        data = self.rfile.read(length)
        if len(data) < length:
            raise ConnectionError("the client closed the connection")
        return data

    def _send_option_reply(self, option: int, reply_type: int, payload: bytes = b"") -> None:
        header = struct.pack(">QIII", OPTION_REPLY_MAGIC, option, reply_type, len(payload))
        self.wfile.write(header + payload)

    def _negotiate_export(self) -> BinaryIO:
        self.wfile.write(GREETING)
        self._receive_bytes(4)
        while True:
            option, length = OPTION.unpack(self._receive_bytes(OPTION.size))
            payload = self._receive_bytes(length)
            if option != OPTION_GO:
                self._send_option_reply(option, REPLY_UNSUPPORTED)
                continue
            name = payload[4:4 + int.from_bytes(payload[:4], "big")].decode()
            try:
                file = self.server.locate_file(Path(name).name).open("rb")
            except OSError:
                self._send_option_reply(option, REPLY_UNKNOWN_EXPORT)
                continue
            export = struct.pack(">HQH", 0, os.fstat(file.fileno()).st_size, READ_ONLY_FLAGS)
            self._send_option_reply(option, REPLY_INFO, export)
            self._send_option_reply(option, REPLY_ACK)
            return file

    def _serve_read(self, file: BinaryIO, cookie: int, offset: int, length: int) -> None:
        fault, start_time = self.server.fault, time.time()
        data = bytearray(os.pread(file.fileno(), length, offset))
        self._record_read(file, offset, data, fault)
        if time.time() - start_time >= MIN_DELAY_SECONDS:
            append_event(self.server.record_path.with_name(FAULTS_FILE), "disk_starvation",
                         target=self.server.reader, start_time=start_time)
        if self.server.fault == "array_hang":
            self._wait_for_end_of_hang()
        if fault == "array_error" or len(data) < length:
            self.wfile.write(SIMPLE_REPLY.pack(SIMPLE_REPLY_MAGIC, errno.EIO, cookie))
            return
        if fault == "array_delay":
            time.sleep(0.05)
        elif fault == "array_corrupt":
            data[random.randrange(length)] ^= 1
        reply = SIMPLE_REPLY.pack(SIMPLE_REPLY_MAGIC, 0, cookie) + data
        if fault == "array_disconnect":
            self.wfile.write(reply[:random.randrange(len(reply))])
            raise ConnectionError("injected disconnection")
        self.wfile.write(reply)

    def _wait_for_end_of_hang(self) -> None:
        while self.server.fault == "array_hang":
            time.sleep(0.05)
        # The checker would attribute an exited daemon's buffered requests to its next process.
        poller = select.poll()
        poller.register(self.connection, select.POLLRDHUP)
        if poller.poll(0):
            raise ConnectionError("the client closed the connection during array_hang")

    def _record_read(self, file: BinaryIO, offset: int, data: bytearray, fault: str | None) -> None:
        # A health probe reads only the start of a block.
        is_probe = len(data) in PROBE_SIZES and offset + len(data) < os.fstat(file.fileno()).st_size
        path = Path(file.name)
        if is_probe or path.suffix not in (".raw", ".map"):
            return
        for start in range(0, len(data), BLOCK_SIZE):
            fingerprint = hashlib.sha256(data[start:start + BLOCK_SIZE]).hexdigest()[:32]
            append_event(self.server.record_path, "read", reader=self.server.reader, fault=fault,
                         fingerprint=fingerprint, suffix=path.suffix, offset=offset + start)


@dataclasses.dataclass(frozen=True)
class ArrayOptions:
    repository: Path
    record_directory: Path
    readers: str
    first_port: int
    listen_address: str = "127.0.0.1"


def run_array(options: ArrayOptions) -> None:
    """Serve --readers, such as hv01/node,hv01/agent, on consecutive ports until killed."""
    for port, reader in enumerate(options.readers.split(","), options.first_port):
        ArrayServer((options.listen_address, port), reader, options.repository,
                    options.record_directory)
    threading.Event().wait()
