"""`image publish --sha256`."""

import gzip
import hashlib
import subprocess

import pytest

from disk_images import CONTENT, convert_disk, create_overlay, get_publish_error, publish_and_read
from local_cluster import MIB
from processes import wait_until

DIGEST = hashlib.sha256(CONTENT).hexdigest()
OTHER_DIGEST = "ab" * 32


@pytest.fixture
def raw_path(directory):
    path = directory / "disk.raw"
    path.write_bytes(CONTENT)
    return path


def hash_file(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def test_digest_is_accepted_as_tools_print_it(cluster, raw_path):
    spaced_digest = bytes.fromhex(DIGEST).hex(" ")
    for text in (DIGEST, f"\ufeff {DIGEST.upper()}\r\n", f"sha256:{DIGEST}", f"{DIGEST} *disk.raw",
                 f"{DIGEST}  1-{OTHER_DIGEST}", f"SHA256 ({OTHER_DIGEST}.raw) = {DIGEST}",
                 f"SHA2-256(disk.raw)= {DIGEST}", f"SHA256   {DIGEST.upper()}   C:\\disk.raw",
                 f"SHA256 hash of disk.raw:\r\n{spaced_digest}\r\nCertUtil: completed.\r\n"):
        assert publish_and_read(cluster, raw_path, "--sha256", text) == CONTENT


@pytest.mark.parametrize("text", ["", DIGEST[:-1], DIGEST + DIGEST, "SHA256SUMS"])
def test_text_without_a_digest_is_invalid_usage(cluster, raw_path, text):
    assert "--sha256" in get_publish_error(cluster, raw_path, "--sha256", text, expected_code=2)


@pytest.mark.parametrize("options", [[], ["--no-copy"], ["--format", "raw", "--immutable"]])
@pytest.mark.parametrize("damaged_content", [CONTENT[:-MIB] + bytes(MIB), CONTENT[MIB:]],
                         ids=["zero-filled", "later-part"])
def test_damage_is_refused_with_both_digests(cluster, raw_path, damaged_content, options):
    raw_path.write_bytes(damaged_content)
    error = get_publish_error(cluster, raw_path, "--sha256", DIGEST, *options)
    assert f"expected={DIGEST}" in error and f"actual={hash_file(raw_path)}" in error


@pytest.mark.parametrize("encoding", ["gzip", "qcow2"])
def test_digest_is_that_of_the_stored_file(cluster, raw_path, encoding):
    if encoding == "gzip":
        path = raw_path.with_suffix(".gz")
        path.write_bytes(gzip.compress(CONTENT, 1))
    else:
        path = convert_disk(raw_path, encoding)
    assert "before any unpacking" in get_publish_error(cluster, path, "--sha256", DIGEST)
    assert publish_and_read(cluster, path, "--sha256", hash_file(path)) == CONTENT


def test_each_file_of_a_chain_has_its_own_digest(cluster, raw_path):
    path = create_overlay(raw_path.with_name("top.qcow2"), raw_path.name, "raw")
    options = ["--sha256", hash_file(path), "--sha256", OTHER_DIGEST]
    assert f"disk.raw' has actual={DIGEST}" in get_publish_error(cluster, path, *options)

    warning = cluster.run_command("image", "publish", "lab", path, *options[:2]).stderr
    assert f"no --sha256 covers '{raw_path}'" in warning
    listing = subprocess.check_output(["sha256sum", raw_path, path], text=True)
    result = cluster.run_command("image", "publish", "lab", path, "--sha256", listing)
    assert "--sha256" not in result.stderr


def test_digest_covers_an_nbd_export(cluster, raw_path):
    socket_path = raw_path.with_name("source.sock")
    cluster.spawn_process("source", ["nbdkit", "-fr", "-U", socket_path, "file", raw_path])
    wait_until(socket_path.exists)
    uri = f"nbd+unix:///?socket={socket_path}"
    assert DIGEST in get_publish_error(cluster, uri, "--sha256", OTHER_DIGEST)
    assert publish_and_read(cluster, uri, "--sha256", DIGEST) == CONTENT
