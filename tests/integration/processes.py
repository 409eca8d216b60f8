"""Child processes, loopback ports and polling for the integration tests."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(
    os.environ.get("TEST_BINARY_DIRECTORY", PROJECT_DIRECTORY / "build/bin")
).resolve()

# Only a failing test reaches this timeout, so it is long enough for a slow, loaded machine.
TIMEOUT_SECONDS = 120


def wait_until(condition, description="the condition", timeout=TIMEOUT_SECONDS, poll_interval=0.02):
    """Poll `condition` and return its first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting for {description}"
        time.sleep(poll_interval)
    return value


def find_unpacked_file(pattern):
    """Return the file of scripts/unpack-packages whose path matches the glob `pattern`."""
    paths = sorted((PROJECT_DIRECTORY / "build/unpacked").glob(pattern))
    assert paths, f"no file matches build/unpacked/{pattern}; run scripts/unpack-packages"
    return paths[0]


class ReservedPort:
    """A loopback port that the kernel assigns to nobody else, even while its server restarts.

    The socket is bound but never listens, so a server that sets SO_REUSEADDR can bind the port.
    """

    def __init__(self):
        self._socket = socket.socket()
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.bind(("127.0.0.1", 0))
        self.number = self._socket.getsockname()[1]
        self.address = f"127.0.0.1:{self.number}"

    def is_listening(self):
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", self.number)) == 0

    def close(self):
        self._socket.close()


class Process:
    """A restartable child process whose stdout and stderr are appended to `log_path`."""

    def __init__(self, arguments, log_path, environment=None):
        self.arguments = list(arguments)
        self.log_path = log_path
        self.environment = environment
        self._process = None
        self._log_offset = 0

    @property
    def pid(self):
        return self._process.pid

    def is_running(self):
        return self._process is not None and self._process.poll() is None

    def spawn(self):
        """Start the process without waiting for it. It is killed if the test process dies."""
        assert not self.is_running()
        with self.log_path.open("ab") as log_file:
            self._log_offset = log_file.tell()
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *map(str, self.arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=self.environment,
            )

    def read_log(self):
        """Return the output since the last start."""
        return self.log_path.read_bytes()[self._log_offset:].decode(errors="replace")

    def wait_while_running(self, condition, description, timeout=TIMEOUT_SECONDS):
        """Like wait_until, but fail as soon as the process exits."""

        def check_condition():
            was_running = self.is_running()
            value = condition()
            assert value or was_running, f"exit before {description}:\n{self.read_log()}"
            return value

        return wait_until(check_condition, description, timeout)

    def wait_for_log(self, text, timeout=TIMEOUT_SECONDS):
        description = f"'{text}' in {self.log_path.name}"
        self.wait_while_running(lambda: text in self.read_log(), description, timeout)

    def wait_for_exit(self):
        return self._process.wait(TIMEOUT_SECONDS)

    def send_signal(self, signal_number):
        self._process.send_signal(signal_number)

    def pause(self):
        """Send SIGSTOP and wait until every thread has stopped."""
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def stop(self):
        """Send SIGTERM and return the exit code."""
        self.send_signal(signal.SIGTERM)
        self.resume()
        return self.wait_for_exit()

    def kill(self):
        if self.is_running():
            self._process.kill()
            self.wait_for_exit()

    def is_blocked_in(self, kernel_function):
        for thread_directory in Path(f"/proc/{self.pid}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread exited.
                if (thread_directory / "wchan").read_text() == kernel_function:
                    return True
        return False

    def has_crashed(self):
        fault_signals = (signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGILL,
                         signal.SIGFPE, signal.SIGPIPE)
        return self._process is not None and -(self._process.poll() or 0) in fault_signals
