"""Fixtures of the integration tests. TEST_BINARY_DIRECTORY selects the build under test."""

import contextlib
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("libvirt_host", "local_cluster", "processes")

from libvirt_host import host, make_host  # noqa: E402, F401
from local_cluster import Cluster  # noqa: E402


def pytest_configure(config):
    config.addinivalue_line("markers", "tmpfs: expects a stop within --shutdown-timeout, so its "
                            "directory is not on the disk, which other tests saturate")


@pytest.fixture
def directory(request):
    """A temporary directory whose path, unlike tmp_path, is short enough for Unix sockets."""
    parent_directory = "/dev/shm" if request.node.get_closest_marker("tmpfs") else None
    with tempfile.TemporaryDirectory(prefix="bc-", dir=parent_directory) as path:
        yield Path(path)


@pytest.fixture
def cluster(directory):
    """An initialized cluster without hosts."""
    with contextlib.closing(Cluster(directory)) as new_cluster:
        yield new_cluster
