"""Desktops that boot several times a second and read one sector, so that boots fall into leases."""

import random
import time

from .content import IMAGE_NAMES
from .desktop import Desktop, Guest, RecorderOptions
from .record import read_events

ASSIGNED_LABEL = "exam"
PROBE_IMAGE = IMAGE_NAMES[0]
NAMED_VERSION = 1
# The mean time between boots, by how a probe selects its version.
PROBE_INTERVALS = {"current": 0.15, "assigned": 0.3, "named": 1.0}


class ProbeDesktop(Desktop):
    def __init__(self, options: RecorderOptions, index: int, selection: str) -> None:
        super().__init__(options, index)
        self.frontend, self.image = "nbd", PROBE_IMAGE
        self._selection = selection

    def run_boots(self) -> None:
        self.record_event("power_off")
        if not (self.options.resume_boots and self._list_creations()):
            self._create_probe()
        address, create_time = self._list_creations()[-1]
        generator = random.Random(f"{self.options.seed} {self.desktop_id}")
        while time.time() < self.options.end_time:
            self._retry_command("reset")
            self.start_process(lambda: Guest(self, address, generator).start_boot(
                selection=self._selection, create_time=create_time)).join()
            self.record_event("power_off")
            time.sleep(generator.uniform(0, 2 * PROBE_INTERVALS[self._selection]))

    def _list_creations(self) -> list[tuple[str, float]]:
        return [(event["address"], event["time"]) for event in read_events(self._record_path)
                if event["kind"] == "create"]

    def _create_probe(self) -> None:
        image = f"{self.image}@{NAMED_VERSION}" if self._selection == "named" else self.image
        # `desktop create` refuses an existing desktop to which an order has assigned a version.
        self.run_command("create", "--image", image)
        self._retry_command("delete")
        label = ["--label", ASSIGNED_LABEL] if self._selection == "assigned" else []
        self.record_event("create", address=self._retry_command("create", "--image", image, *label))
