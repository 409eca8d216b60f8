"""A desktop whose guest starts, saves and resumes with the hook calls of libvirt 11."""

import contextlib
import json
import random
import subprocess
import time
import uuid
from collections.abc import Iterator

from .content import draw_marker_id
from .desktop import TIMEOUT_SECONDS, Desktop, RecorderOptions
from .domain_process import DomainProcess
from .record import DOMAIN_SUFFIX, read_events

# Each hook call is followed by a random delay of up to this, in which the agent can restart.
MAX_STEP_DELAY_SECONDS = 0.3


class DomainDesktop(Desktop):
    """Attempts random actions, whether or not its guest's state permits them."""

    record_suffix = DOMAIN_SUFFIX

    def __init__(self, options: RecorderOptions, index: int, label: str) -> None:
        super().__init__(options, index)
        self._label = label
        self._uuid = str(uuid.uuid5(uuid.NAMESPACE_DNS, self.desktop_id))
        self._address = self._xml = ""
        self._save_images: list[str] = []
        events = list(read_events(self._record_path))
        for event in events if options.resume_boots else ():
            if event["kind"] == "create":
                self._address, self._xml, self._save_images = event["address"], event["xml"], []
            elif event["kind"] == "save":
                self._save_images.append(event["xml"])
        self._generator = random.Random(f"{options.seed} {self.desktop_id} {len(events)}")

    def run_boots(self) -> None:
        if not self._xml:
            self._define_domain()
        while time.time() < self.options.end_time:
            draw, image_count = self._generator.random(), len(self._save_images)
            if draw < 0.1:
                self.record_event("reset_attempt")
                self.record_event("reset", exit_code=self.run_command("reset").returncode)
            elif draw < 0.55 or not image_count:
                self._run_domain(None)
            else:
                self._run_domain(max(0, image_count - (1 if draw < 0.9 else 2)))

    def _define_domain(self) -> None:
        self._address = self._retry_command("create", "--image", self.image, "--label", self._label)
        self._retry_command("reset", "--force")
        self._xml = self._retry_command("config", "--domain", "-",
                                        input_text=f"<domain><uuid>{self._uuid}</uuid></domain>")
        self.record_event("create", host=self.options.host, image=self.image, label=self._label,
                          address=self._address, xml=self._xml)

    def _run_domain(self, image_index: int | None) -> None:
        """Resume the save image `image_index`, or power on. Then stop the guest."""
        self.record_event("start", image_index=image_index)
        xml = self._xml
        if image_index is not None:
            result = self._call_hook("restore", self._save_images[image_index])
            if result.returncode != 0:
                return
            xml = result.stdout or self._save_images[image_index]
        reason = "failed"
        if self._run_start_step("prepare", xml) and self._run_start_step("start", xml):
            with self._open_disk("open", self._list_qemu_arguments(image_index)) as process:
                if process.is_open and self._run_start_step("started", xml):
                    if image_index is None:
                        xml = self._add_run_label(xml)
                    reason = self._run_guest(process, xml)
        self._call_hook("stopped", xml)
        self._call_hook("release", xml, reason)
        if self._generator.random() < 0.5:
            with self._open_disk("tool_open", []):
                pass

    def _run_start_step(self, operation: str, xml: str) -> bool:
        """Return whether the start continues. The hook may run twice, and another one may fail."""
        call_count = 2 if self._generator.random() < 0.1 else 1
        return (all(self._call_hook(operation, xml).returncode == 0 for _ in range(call_count))
                and self._generator.random() > 0.08)

    def _run_guest(self, process: DomainProcess, xml: str) -> str:
        """Return the shutoff reason."""
        self.record_event("run")
        if self._generator.random() < 0.8:
            payload_id = draw_marker_id(self._generator)
            self.record_event("write_attempt", payload_id=payload_id)
            self.record_event("write", payload_id=payload_id, **process.run_request(payload_id))
        if self._generator.random() < 0.3:
            with self._open_disk("second_open", ["-machine", "pc", "-uuid", self._uuid]):
                pass
        time.sleep(self._generator.random())
        self.record_event("read", **process.run_request())
        if self._generator.random() < 0.5:
            return "shutdown"
        self.record_event("save", xml=xml)
        self._save_images.append(xml)
        return "saved"

    def _list_qemu_arguments(self, image_index: int | None) -> list[str]:
        return ["-uuid", self._uuid, "-chardev", "socket,id=charmonitor,fd=3",
                *([] if image_index is None else ["-incoming", "defer"])]

    @contextlib.contextmanager
    def _open_disk(self, kind: str, qemu_arguments: list[str]) -> Iterator[DomainProcess]:
        start_time = time.time()
        process = DomainProcess(self._address, TIMEOUT_SECONDS, qemu_arguments)
        with contextlib.closing(process):
            self.record_event(kind, start_time=start_time, is_open=process.is_open,
                              **(process.run_request() if process.is_open else {}))
            yield process

    def _add_run_label(self, xml: str) -> str:
        """Do what the hook asks `virsh metadata` to do."""
        [desktop] = json.loads(self._retry_command("list", "--json"))
        label = "<run:run xmlns:run='urn:bootcache:run:1' boot-id='{boot_id}' epoch='{epoch}'/>"
        return xml.replace("</metadata>", label.format(**desktop) + "</metadata>")

    def _call_hook(
        self, operation: str, xml: str, reason: str = "-"
    ) -> "subprocess.CompletedProcess[str]":
        start_time = time.time()
        result = self.run_bootcache(["hook", "libvirt", self.desktop_id, operation, "begin", reason,
                                     "--data-directory", str(self.options.data_directory)], xml)
        self.record_event("hook", operation=operation, reason=reason, start_time=start_time,
                          exit_code=result.returncode, diagnostics=result.stderr[:300])
        time.sleep(MAX_STEP_DELAY_SECONDS * self._generator.random() ** 2)
        return result
