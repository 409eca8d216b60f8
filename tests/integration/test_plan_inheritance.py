"""`image publish` maps the previous version's load plan to a patch by file."""

import json
import random
import subprocess

import pytest

from local_cluster import BLOCK_SIZE, connect_nbd
from processes import wait_until

FILE_BLOCK_COUNT = 64


def create_disk(cluster, version):
    """Return the path of an ext4 disk with one kernel, and the kernel's block indexes."""
    tree = cluster.directory / f"tree{version}"
    tree.mkdir()
    content = random.Random(version).randbytes(FILE_BLOCK_COUNT * BLOCK_SIZE)
    (tree / f"vmlinuz-6.1.0-{version}").write_bytes(content)
    path = cluster.directory / f"disk{version}.raw"
    # The size of the inode table moves the file.
    subprocess.run(["/sbin/mke2fs", "-q", "-t", "ext4", "-b", "4096", "-N", str(16384 * version),
                    "-d", tree, path, "64M"], check=True, stdout=subprocess.DEVNULL)
    start = path.read_bytes().index(content)
    return path, range(start // BLOCK_SIZE, (start + len(content) - 1) // BLOCK_SIZE + 1)


def publish_profiled_version(cluster):
    path, blocks = create_disk(cluster, 1)
    cluster.run_command("image", "publish", "lab", path)
    trace = cluster.directory / "trace.csv"
    trace.write_text("issue_us,complete_us,op,offset,length\n" + "".join(
        f"{index},{index},read,{index * BLOCK_SIZE},{BLOCK_SIZE}\n" for index in blocks))
    cluster.run_command("image", "profile", "lab", "--trace", trace)
    return blocks


def get_plan_basis(cluster):
    (report,) = json.loads(cluster.run_command("image", "warm", "lab", "--json").stdout)
    return report["plan_based_on"]


def test_plan_follows_a_file_through_two_patches_until_the_version_has_booted(cluster):
    cluster.start_hosts(1, agent_options=["--no-readahead"])
    old_blocks = publish_profiled_version(cluster)
    assert get_plan_basis(cluster) == ["stored profile"]
    for version in (2, 3):
        path, blocks = create_disk(cluster, version)
        result = cluster.run_command("image", "publish", "lab", path)
        assert f"Mapped the load plan of lab@{version - 1} to lab@{version}" in result.stderr
    assert not set(blocks) & set(old_blocks)
    assert get_plan_basis(cluster) == ["files of version 2"]

    cluster.nodes[0].kill()
    agent = cluster.agents[0]
    with connect_nbd(cluster.create_desktop("desktop", "lab")) as disk:
        for block_index in blocks:
            disk.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
    assert agent.get_metric("bootcache_cluster_fallback_reads_total") == 0
    cluster.nodes[0].start()
    wait_until(lambda: get_plan_basis(cluster) == ["own boots"], "the version's own plan")


@pytest.mark.parametrize("seed", range(3))
def test_damaged_file_system_is_published_whatever_the_mapper_does(cluster, seed):
    publish_profiled_version(cluster)
    path, blocks = create_disk(cluster, 2)
    content = bytearray(path.read_bytes())
    generator = random.Random(seed)
    for _ in range(10000 * 10**seed):
        content[generator.randrange(4096, blocks[0] * BLOCK_SIZE)] = generator.randrange(256)
    path.write_bytes(content)
    result = cluster.run_command("image", "publish", "lab", path)
    assert "Published lab@2" in result.stdout
    assert "Mapped the load plan" in result.stderr or "no load plan could be" in result.stderr
