"""A desktop that has one NBD client after another. Between them, only lab orders reset it."""

import random
import time

from .content import draw_marker_id
from .desktop import TIMEOUT_SECONDS, Desktop
from .marker_client import MarkerClient
from .record import LAB_SUFFIX, read_events

LAB_LABEL = "B12"
POLL_INTERVAL_SECONDS = 0.2
MAX_SESSION_SECONDS = 3


class LabDesktop(Desktop):
    record_suffix = LAB_SUFFIX

    def run_boots(self) -> None:
        options = self.options
        events = list(read_events(self._record_path))
        addresses = [event["address"] for event in events if event["kind"] == "create"]
        if not (options.resume_boots and addresses):
            addresses.append(self._retry_command("create", "--image", self.image,
                                                 "--label", LAB_LABEL))
            self._retry_command("reset")
            self.record_event("create", host=options.host, image=self.image, address=addresses[-1])
        generator = random.Random(f"{options.seed} {self.desktop_id} {len(events)}")
        while time.time() < options.end_time:
            payload_id = draw_marker_id(generator)
            duration = generator.uniform(0, MAX_SESSION_SECONDS)
            self.start_process(
                lambda: self._run_session(addresses[-1], payload_id, duration)).join()
            time.sleep(generator.choice((0, 0.1, 2)))

    def _run_session(self, address: str, payload_id: int, duration: float) -> None:
        """Open `address`, replace the marker, and poll it for `duration`."""
        client = MarkerClient(address, TIMEOUT_SECONDS)
        self.record_event("connect")
        self.record_event("open", payload_id=payload_id, start_time=time.time(),
                          **client.read_sectors())
        client.write_marker(payload_id)
        self.record_event("write")
        end_time = time.time() + duration
        while time.time() < end_time:
            time.sleep(POLL_INTERVAL_SECONDS)
            self.record_event("read", start_time=time.time(), **client.read_sectors())
        client.close_disk()
