"""Runs and records random image, host and lab commands, one at a time."""

import contextlib
import dataclasses
import json
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from .content import IMAGE_NAMES, Revision
from .lab_desktop import LAB_LABEL
from .probe_desktop import ASSIGNED_LABEL, NAMED_VERSION, PROBE_IMAGE
from .record import ADMINISTRATION_FILE, append_event, read_events

MAX_VERSION_COUNT = 6
COMMAND_TIMEOUT_SECONDS = 300
# An agent's empty disk blocks every removal until the operator runs this.
REPLACE_COMMAND = re.compile(r"`bootcache (host add \S+ --agent \S+ --replace)`")


@dataclasses.dataclass(frozen=True)
class AdministratorOptions:
    bootcache: Path
    record_directory: Path
    end_time: float
    seed: int = 1
    image_mib: int = 32
    command_interval: float = 1.0
    drainable_hosts: str = ""
    outage_boots: bool = False
    probe_boots: bool = False
    image_files: bool = False


class Administrator:
    def __init__(
        self, options: AdministratorOptions, environment: Mapping[str, str] | None = None
    ) -> None:
        self._options = options
        self._environment = environment
        self._generator = random.Random(options.seed)
        self._record_path = options.record_directory / ADMINISTRATION_FILE
        self._drained_host: str | None = None
        self._pinned_version: tuple[str, int] | None = None
        self._revisions_by_digest = {
            json.loads(event["output"])["digest"]: Revision(*event["revision"])
            for event in read_events(self._record_path) if event["kind"] in ("publish", "stage")
        }

    def publish_first_versions(self) -> None:
        if not self._revisions_by_digest:
            for image in IMAGE_NAMES:
                self._publish_revision(self._make_revision(image))
            if self._options.probe_boots:
                self._record_pin_command("pin", (PROBE_IMAGE, NAMED_VERSION), holder="probes")

    def run_commands(self) -> None:
        actions = [self._publish_version, self._change_current_version, self._remove_versions,
                   self._warm_image, self._toggle_drain, self._reset_lab, self._prune_image,
                   self._remove_pending_versions, self._assign_version, self._toggle_pin]
        weights = [4, 2, 2, 0.3, 1 if self._options.drainable_hosts else 0, 3,
                   5 if self._options.image_files else 1, 1,
                   3 * self._options.probe_boots, self._options.image_files]
        self._record_command("host_list", ["host", "list", "--json"])
        if self._options.outage_boots:
            self._record_command("enable_outage_boots", ["cluster", "init", "--outage-boots"])
        self._wait_for_label(LAB_LABEL)
        if self._options.probe_boots:
            self._wait_for_label(ASSIGNED_LABEL)
        while time.time() < self._options.end_time:
            (action,) = self._generator.choices(actions, weights)
            action(self._generator.choice(IMAGE_NAMES))
            time.sleep(self._generator.uniform(0, 2 * self._options.command_interval))
        for image in IMAGE_NAMES:
            self._record_command("verify", ["image", "verify", image])

    def _wait_for_label(self, label: str) -> None:
        """An order for a label that no desktop has is refused."""
        while time.time() < self._options.end_time and f'"{label}"' not in self._run_command(
                ["desktop", "list", "--all-hosts", "--json"]).stdout:
            time.sleep(0.1)

    def _run_command(
        self, arguments: list[str], timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([str(self._options.bootcache), *arguments], env=self._environment,
                              capture_output=True, text=True, timeout=timeout)

    def _record_command(self, kind: str, arguments: list[str], **fields: Any) -> str:
        fields.setdefault("start_time", time.time())
        result = self._run_command(arguments)
        append_event(self._record_path, kind, arguments=arguments, exit_code=result.returncode,
                     output=result.stdout, diagnostics=result.stderr[-500:], **fields)
        if self._options.image_files and kind == "remove":
            for command in REPLACE_COMMAND.findall(result.stderr):
                self._record_command("replace", command.split())
        return result.stdout

    def _list_versions(self, image: str) -> dict[int, Revision]:
        entries = json.loads(self._run_command(["image", "list", "--json"]).stdout)
        return {entry["version"]: self._revisions_by_digest[entry["digest"]]
                for entry in entries if entry["name"] == image}

    def _list_revisions(self, image: str) -> list[Revision]:
        return [entry for entry in self._revisions_by_digest.values() if entry.image == image]

    def _make_revision(self, image: str) -> Revision:
        return Revision(image, len(self._list_revisions(image)), self._options.image_mib << 20)

    def _publish_version(self, image: str) -> None:
        if len(self._list_versions(image)) >= MAX_VERSION_COUNT:
            self._remove_versions(image)
            return
        revision = self._make_revision(image)
        if self._generator.random() < 0.15:
            revision = self._generator.choice(self._list_revisions(image))
        kill_delay = self._generator.uniform(0.01, 0.3) if self._generator.random() < 0.2 else None
        self._publish_revision(revision, self._generator.random() < 0.25, kill_delay)

    def _publish_revision(
        self, revision: Revision, is_staged: bool = False, kill_delay: float | None = None
    ) -> None:
        """Publish `revision`, after a first attempt that gets SIGKILL at `kill_delay`, if given."""
        with tempfile.NamedTemporaryFile(suffix=".raw") as source:
            Path(source.name).write_bytes(revision.get_bytes())
            arguments = ["image", "publish", revision.image, source.name, "--json"]
            arguments += ["--format", "raw"]
            arguments += ["--staged"] if is_staged else []
            start_time = time.time()
            if kill_delay:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self._run_command(arguments, kill_delay)
            output = self._record_command("stage" if is_staged else "publish", arguments,
                                          revision=revision, start_time=start_time)
        self._revisions_by_digest[json.loads(output)["digest"]] = revision

    def _change_current_version(self, image: str) -> None:
        version, revision = self._generator.choice(list(self._list_versions(image).items()))
        command = self._generator.choice(("promote", "rollback"))
        self._record_command(command, ["image", command, f"{image}@{version}"], revision=revision)

    def _remove_versions(self, image: str) -> None:
        """Try to remove up to three versions, whether or not they are in use."""
        for _ in range(3):
            versions = self._list_versions(image)
            if len(versions) == 1:
                return
            version = self._generator.choice(list(versions))
            revision = versions.pop(version)
            arguments = ["image", "remove", f"{image}@{version}"]
            self._record_command("remove", arguments, revision=revision, version=(image, version),
                                 is_last_copy=revision not in versions.values())

    def _prune_image(self, image: str) -> None:
        keep_count = str(self._generator.randrange(4))
        self._record_deletions("prune", ["image", "prune", image, "--keep", keep_count], "pruned")

    def _remove_pending_versions(self, _image: str) -> None:
        self._record_deletions("remove_pending", ["image", "remove", "--pending"],
                               "pending_removed")

    def _record_deletions(self, kind: str, arguments: list[str], deletion_kind: str) -> None:
        """Run a command, and record each version that disappears as a `deletion_kind` event."""
        previous_versions = {image: self._list_versions(image) for image in IMAGE_NAMES}
        self._record_command(kind, arguments)
        end_time = time.time()
        for image, previous in previous_versions.items():
            remaining = self._list_versions(image)
            for version in previous.keys() - remaining.keys():
                append_event(self._record_path, deletion_kind, time=end_time, exit_code=0,
                             revision=previous[version], version=(image, version),
                             is_last_copy=previous[version] not in remaining.values())

    def _reset_lab(self, _image: str) -> None:
        self._record_command("order", ["desktop", "reset", "--label", LAB_LABEL, "--all-hosts"])

    def _assign_version(self, _image: str) -> None:
        """Assign a version to the probes that have a label, or let them follow the current one."""
        choices = [(f"{PROBE_IMAGE}@{version}", revision)
                   for version, revision in self._list_versions(PROBE_IMAGE).items()]
        image, revision = self._generator.choice([(PROBE_IMAGE, None), *choices])
        self._record_command("assign", ["desktop", "reset", "--label", ASSIGNED_LABEL,
                                        "--all-hosts", "--image", image], revision=revision)

    def _toggle_pin(self, image: str) -> None:
        if self._pinned_version:
            self._record_pin_command("unpin", self._pinned_version)
            self._pinned_version = None
        else:
            self._pinned_version = image, self._generator.choice(list(self._list_versions(image)))
            self._record_pin_command("pin", self._pinned_version)

    def _record_pin_command(
        self, command: str, version: tuple[str, int], holder: str = "operator"
    ) -> None:
        self._record_command(command, ["image", command, "{}@{}".format(*version),
                                       "--holder", holder], version=version, holder=holder)

    def _warm_image(self, image: str) -> None:
        self._record_command("warm", ["image", "warm", image])

    def _toggle_drain(self, _image: str) -> None:
        if self._drained_host:
            self._record_command("resume", ["host", "resume", self._drained_host])
            self._drained_host = None
        else:
            self._drained_host = self._generator.choice(self._options.drainable_hosts.split(","))
            self._record_command("drain", ["host", "drain", self._drained_host])


def run_administrator(options: AdministratorOptions) -> None:
    """Publish the first versions if necessary, then run random commands until --end-time."""
    administrator = Administrator(options)
    administrator.publish_first_versions()
    administrator.run_commands()
