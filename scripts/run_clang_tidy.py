#!/usr/bin/python3
"""Runs clang-tidy on every translation unit of build/, and exits with 1 if it reports anything.

Several checks, such as those for unused constants and using-declarations, ignore included files.
So the sources of a unity file are concatenated, and the reported lines are mapped back to them.
"""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
DATABASE_DIRECTORY = BUILD_DIRECTORY / "tidy"
# Any macro directive resets the state of readability-duplicate-include.
SOURCE_SEPARATOR = "#undef BOOTCACHE_SOURCE_SEPARATOR"


def concatenate_sources(unity_path: Path, output_path: Path) -> list[str]:
    """Write the sources of `unity_path` to `output_path`, and return each line's FILE:LINE."""
    lines = []
    locations = []
    for source in re.findall(r'^#include "(.*)"$', unity_path.read_text(), re.MULTILINE):
        for number, line in enumerate([SOURCE_SEPARATOR, *Path(source).read_text().split("\n")]):
            lines.append(line)
            locations.append(f"{source}:{number}")
    output_path.write_text("\n".join(lines))
    return locations


def check_file(path: str, locations: list[str]) -> bool:
    """Print the diagnostics of `path`, and return whether there are none."""
    arguments = ["clang-tidy-19", "-p", str(DATABASE_DIRECTORY), "--quiet", path]
    result = subprocess.run(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    output = re.sub(r"^\d+ warnings? generated\.\n", "", result.stdout, flags=re.MULTILINE)
    if locations:
        pattern = re.escape(path) + r":(\d+)"
        output = re.sub(pattern, lambda match: locations[int(match[1]) - 1], output)
    print(output, end="", flush=True)
    return result.returncode == 0


def main() -> int:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    locations_by_path: dict[str, list[str]] = {}
    for entry in entries:
        path = Path(entry["file"])
        locations = []
        if path.parent.name == "Unity":
            entry["file"] = str(path.with_suffix(".cc"))
            entry["command"] = entry["command"].replace(str(path), entry["file"])
            locations = concatenate_sources(path, Path(entry["file"]))
        locations_by_path[entry["file"]] = locations
    DATABASE_DIRECTORY.mkdir(exist_ok=True)
    (DATABASE_DIRECTORY / "compile_commands.json").write_text(json.dumps(entries))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(check_file, locations_by_path, locations_by_path.values()))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
