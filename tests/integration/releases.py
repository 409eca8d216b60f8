"""The programs of earlier releases, which scripts/build-releases builds."""

from pathlib import Path

import pytest

RELEASES_DIRECTORY = Path(__file__).resolve().parents[2] / "build/releases"


def get_release_program(version):
    """Return the path of that release's bootcache, or skip the test if it is not built."""
    program = RELEASES_DIRECTORY / version / "build/bin/bootcache"
    if not program.exists():
        pytest.skip(f"scripts/build-releases has not built release {version}")
    return program
