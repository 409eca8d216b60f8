"""The repositories of a series, which can be published on another machine beforehand.

A repository is a stack of layers: the images and hosts, then a late patch, then stored profiles.
Each layer is an archive of the files that differ from those below it. The maps of sparse images
compress to a tenth.
"""

import argparse
import hashlib
import shutil
import subprocess
import tarfile
import time
from dataclasses import dataclass
from pathlib import Path

from machine import ARRAY_NAME, Machine
from series import Step

LOOPBACK_ADDRESS = "127.0.0.1"
# A repository that was published with other values of these is not used.
SITE_OPTION_NAMES = ["hosts", "nodes", "satellite_hosts", "host_address", "first_host_number",
                     "port", "scale", "versions", "workload_argument", "array_reads_per_second"]


@dataclass(frozen=True)
class Layer:
    archive: Path
    prepare_arguments: list[str]


def get_publish_arguments(options: argparse.Namespace, late_patches: str) -> list[str]:
    return ["--array", f"{ARRAY_NAME}:{options.port}", "--late-patches", late_patches]


def list_layers(options: argparse.Namespace, step: Step) -> list[Layer]:
    arguments_by_suffix = {"": get_publish_arguments(options, "exclude")}
    if step.workload == "dense" and step.patch_time is None:
        arguments_by_suffix["-patched"] = get_publish_arguments(options, "only")
    if step.state == "profiled":
        arguments_by_suffix["-profiled"] = ["--profiles"]
    settings = repr([getattr(options, name) for name in SITE_OPTION_NAMES]).encode()
    digest = hashlib.sha256(settings + options.key_file.read_bytes()).hexdigest()[:8]
    parent = options.repository_directory or options.work_directory / "repositories"
    return [Layer(parent / f"{step.product}-{step.image_set}-{digest}{suffix}.tar.gz", arguments)
            for suffix, arguments in arguments_by_suffix.items()]


def list_missing_layers(options: argparse.Namespace, steps: list[Step]) -> list[Path]:
    return [layer.archive for step in steps if step.starts_daemons
            for layer in list_layers(options, step) if not layer.archive.exists()]


def assemble_repository(layers: list[Layer], repository: Path) -> None:
    shutil.rmtree(repository, ignore_errors=True)
    for layer in layers:
        shutil.unpack_archive(layer.archive, repository)


class Publisher(Machine):
    """Runs in a private network namespace, so it needs no other machine and contacts none."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options, "publisher", LOOPBACK_ADDRESS)
        self.repository = self.work_directory / "repository"
        self.location = ["--repository", str(self.repository), "--key-file", str(self.key_path)]

    def run_series(self, steps: list[Step]) -> bool:
        """Create each layer that `steps` need and that does not exist yet."""
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.bind_array_name(LOOPBACK_ADDRESS)
        for step in steps:
            layers = list_layers(self.options, step) if step.starts_daemons else []
            for index, layer in enumerate(layers):
                if not layer.archive.exists():
                    self.create_layer(step, layer, layers[:index])
        shutil.rmtree(self.repository, ignore_errors=True)
        return True

    def create_layer(self, step: Step, layer: Layer, lower_layers: list[Layer]) -> None:
        start_time = time.time()
        assemble_repository(lower_layers, self.repository)
        lower_versions = self.list_file_versions()
        self.start_array(step, "--exempt-publisher")
        product = self.options.products[step.product]
        subprocess.run([self.options.bench, "prepare", *step.workload_arguments, *self.location,
                        "--bootcache", product, *layer.prepare_arguments], check=True)
        if not lower_layers:
            self.register_hosts(product)
        incomplete = layer.archive.with_name("incomplete")
        incomplete.parent.mkdir(parents=True, exist_ok=True)
        with tarfile.open(incomplete, "w:gz", compresslevel=1) as archive:
            for name, _ in sorted(self.list_file_versions() - lower_versions):
                archive.add(self.repository / name, name)
        incomplete.rename(layer.archive)
        print(f"created {layer.archive}, {layer.archive.stat().st_size / 2**20:.0f} MiB, in "
              f"{time.time() - start_time:.0f} s", flush=True)

    def list_file_versions(self) -> set[tuple[str, int]]:
        return {(path.name, path.stat().st_mtime_ns) for path in self.repository.glob("*")}

    def register_hosts(self, product: Path) -> None:
        options = self.options
        for index in range(options.hosts):
            address = self.get_host_address(index)
            arguments = [f"--agent={address}:{options.port + 2}"]
            if index < options.nodes:
                arguments.append(f"--node={address}:{options.port + 1}")
            if index >= options.hosts - options.satellite_hosts:
                arguments.append("--site=satellite")
            subprocess.run([product, "host", "add", f"host-{index}", *self.location, *arguments],
                           check=True, stdout=subprocess.DEVNULL)
