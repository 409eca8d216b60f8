"""Copies of the programs, their libraries and the traces, for machines that lack the packages."""

import argparse
import os
import re
import shutil
import subprocess
from pathlib import Path

# These must match the dynamic loader, which is each machine's own.
C_LIBRARY_PATTERN = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")
TRACES_DIRECTORY = Path(__file__).parents[2] / "traces"


def get_bundled_programs(options: argparse.Namespace) -> tuple[Path, dict[str, Path]]:
    """Return the paths of bootcache-bench and of each product in the bundle."""
    directory = options.bundle_directory.absolute()
    return (directory / "bootcache-bench",
            {name: directory / "products" / name / "bootcache" for name in options.products})


def create_bundle(options: argparse.Namespace) -> None:
    bench, products = get_bundled_programs(options)
    copies = {bench: options.bench} | {products[name]: options.products[name] for name in products}
    libraries = subprocess.check_output(["ldd", *copies.values()], text=True)
    for name, path in re.findall(r"(\S+) => (/.+) \(0x", libraries):
        if not C_LIBRARY_PATTERN.match(name):
            copies[options.bundle_directory / "lib" / name] = Path(path)
    for destination, source in copies.items():
        destination.parent.mkdir(parents=True, exist_ok=True)
        destination.unlink(missing_ok=True)
        shutil.copy2(source, destination)
    # bootcache-bench finds them beside itself.
    shutil.copytree(TRACES_DIRECTORY, options.bundle_directory / "traces", dirs_exist_ok=True)
    size_bytes = sum(path.stat().st_size for path in copies)
    print(f"{options.bundle_directory}: {len(copies)} files, {size_bytes / 2**20:.0f} MiB")


def select_bundle(options: argparse.Namespace) -> None:
    options.bench, options.products = get_bundled_programs(options)
    os.environ["LD_LIBRARY_PATH"] = str(options.bundle_directory.absolute() / "lib")
