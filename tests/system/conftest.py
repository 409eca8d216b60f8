"""One installed site for each Debian release and NFS version."""

import contextlib
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("debian_site", "debian_machine", "clone_host", "local_cluster")

from debian_site import start_site  # noqa: E402
from local_cluster import Cluster  # noqa: E402


@pytest.fixture
def cluster():
    """An initialized cluster without hosts, on this machine."""
    with tempfile.TemporaryDirectory(prefix="bc-") as directory:
        with contextlib.closing(Cluster(Path(directory))) as new_cluster:
            yield new_cluster


def make_site_parameter(release, nfs_version):
    name = f"debian{release}-nfs{nfs_version}"
    return pytest.param((release, nfs_version), id=name, marks=pytest.mark.xdist_group(name))


@pytest.fixture(scope="session", params=[
    make_site_parameter(release, nfs_version)
    for release in [12, 13] for nfs_version in ["3", "4.2"]
])
def site(request):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bc-")))
        new_site = start_site(stack, *request.param, directory)
        new_site.install_bootcache()
        yield new_site
