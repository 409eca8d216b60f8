"""`cluster init`, `host` and the `image` commands that need no daemon."""

import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import make_image_bytes


def list_states(cluster):
    return [version["state"] for version in cluster.run_json_command("image", "list")]


def test_init_is_idempotent_and_never_replaces_the_key(cluster):
    key = cluster.key_file.read_bytes()
    assert stat.S_IMODE(cluster.key_file.stat().st_mode) == 0o600

    cluster.run_command("cluster", "init", "--array-reads-per-second", 15000)
    assert cluster.key_file.read_bytes() == key

    cluster.key_file.unlink()
    cluster.run_command("cluster", "init", "--array-reads-per-second", 15000, expected_code=1)
    assert not cluster.key_file.exists()


def test_concurrent_host_registrations_are_all_kept(cluster):
    addresses = {f"host{index}": cluster.reserve_port().address for index in range(24)}

    def add_host(name):
        cluster.run_command("host", "add", name, "--node", addresses[name])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_host, addresses))

    hosts = cluster.run_json_command("host", "list")
    assert {host["name"]: host["node"] for host in hosts} == addresses


def test_host_is_drained_resumed_and_removed(cluster):
    cluster.register_host()

    for command, expected in [("drain", ["drained"]), ("resume", ["active"]), ("remove", [])]:
        cluster.run_command("host", command, "host1")
        assert [host["state"] for host in cluster.run_json_command("host", "list")] == expected


def test_version_is_staged_promoted_rolled_back_and_removed(cluster):
    cluster.publish_image("lab", make_image_bytes(seed=1))
    assert cluster.publish_image("lab", make_image_bytes(seed=2), "--staged")["version"] == 2
    assert list_states(cluster) == ["current", "staged"]

    cluster.run_command("image", "promote", "lab@2")
    assert list_states(cluster) == ["previous", "current"]

    cluster.run_command("image", "rollback", "lab")
    assert list_states(cluster) == ["current", "previous"]

    cluster.run_command("image", "remove", "lab@2")
    assert list_states(cluster) == ["current"]
    assert len(list(cluster.repository.glob("*.raw"))) == 1


def test_nbd_repository_allows_only_reading(cluster):
    cluster.register_host()
    digest = cluster.publish_image("lab", make_image_bytes())["digest"]
    uri = cluster.start_array().uri
    cluster.environment["BOOTCACHE_REPOSITORY"] = uri

    assert cluster.run_json_command("image", "list")[0]["data_path"] == f"{uri}/{digest}.raw"
    assert cluster.run_json_command("image", "verify", "lab")[0]["intact_block_count"] == 64 + 3
    assert "host1" in cluster.run_command("host", "list").stdout
    assert "read-only" in cluster.run_command("host", "drain", "host1", expected_code=2).stderr


@pytest.mark.parametrize("command, expected_code, expected_text", [
    ("image publish ../lab {directory}/disk", 2, "image name"),
    ("image publish lab {directory}/missing", 1, "No such file"),
    ("image publish lab {directory}", 1, "not a regular file"),
    ("image promote lab@x", 2, "positive integer"),
    ("image rollback lab", 1, "does not exist"),
    ("image list --repository {directory}", 1, "cluster init"),
    ("host drain host1 --repository {directory}", 1, "cluster init"),
    ("host remove host1", 1, "not registered"),
    ("host add host1", 2, "--node"),
    ("cluster init --repository {directory}/new", 2, "--array-reads-per-second"),
])
def test_invalid_input_is_explained(cluster, command, expected_code, expected_text):
    arguments = [word.format(directory=cluster.directory) for word in command.split()]

    assert expected_text in cluster.run_command(*arguments, expected_code=expected_code).stderr
