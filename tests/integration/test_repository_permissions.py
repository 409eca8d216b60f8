"""Who can read the files of a repository."""

import contextlib
import os
import re
import shutil
import stat
import struct
import subprocess

import pytest

from local_cluster import BOOTCACHE, MIB, make_image_bytes

NOBODY_ID = 65534
DAEMON_GROUP_ID = 54321

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the user ID")


@contextlib.contextmanager
def use_umask(mask):
    old_mask = os.umask(mask)
    try:
        yield
    finally:
        os.umask(old_mask)


def initialize_repository(cluster, repository, *options):
    cluster.repository = repository
    cluster.environment["BOOTCACHE_REPOSITORY"] = str(repository)
    cluster.run_command("cluster", "init", "--array-reads-per-second", 15000, *options)


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def get_file_permissions(repository):
    return {(get_mode(path), path.stat().st_gid) for path in repository.iterdir()}


def open_to_all_users(repository):
    """Apply the permissions that release 0.1 gave a repository."""
    repository.chmod(0o755)
    for path in repository.iterdir():
        path.chmod(0o644)


def is_readable(path, group_id):
    return subprocess.run(["head", "-c1", path], user=NOBODY_ID, group=group_id,
                          extra_groups=[], capture_output=True).returncode == 0


def set_acl(path, acl_type, permissions, named_id):
    entries = [struct.pack("<HHI", *entry, named_id) for entry in permissions.items()]
    os.setxattr(path, f"system.posix_acl_{acl_type}", struct.pack("<I", 2) + b"".join(entries))


def deny_user_access(path, user_id):
    """Deny `user_id` with a POSIX ACL. As with an NFS server's denial, the mode stays 0640."""
    owner_tag, user_tag, group_tag, mask_tag, other_tag = 0x01, 0x02, 0x04, 0x10, 0x20
    permissions = {owner_tag: 0o6, user_tag: 0, group_tag: 0o4, mask_tag: 0o4, other_tag: 0}
    set_acl(path, "access", permissions, user_id)


@pytest.mark.parametrize("mask", [0o000, 0o022, 0o027, 0o077], ids=oct)
def test_new_repository_is_readable_by_its_group_only_under_any_umask(cluster, directory, mask):
    repository = directory / "mount/repository"
    with use_umask(mask):
        initialize_repository(cluster, repository, "--key-file", directory / "etc/key")
        cluster.publish_image("lab", make_image_bytes(MIB))
        (repository / "catalog").unlink()
        cluster.run_command("host", "add", "host1", "--node", cluster.reserve_port().address)

    assert get_file_permissions(repository) == {(0o640, repository.stat().st_gid)}
    assert get_mode(repository) == 0o2750
    assert (get_mode(directory / "mount"), get_mode(directory / "etc")) == (0o755, 0o755)


@requires_root
@pytest.mark.parametrize("is_directory_prepared", [False, True])
def test_only_the_daemons_group_can_read_an_image(cluster, directory, is_directory_prepared):
    directory.chmod(0o755)
    repository = directory / "mount"
    repository.mkdir(0o755)
    options = ["--group", DAEMON_GROUP_ID]
    if is_directory_prepared:
        os.chown(repository, -1, DAEMON_GROUP_ID)
        repository.chmod(0o2755)
        options = []
    with use_umask(0o077):
        initialize_repository(cluster, repository, *options)
        cluster.publish_image("lab", make_image_bytes(MIB))

    for path in repository.iterdir():
        assert (is_readable(path, DAEMON_GROUP_ID), is_readable(path, NOBODY_ID)) == (True, False)


def test_open_repository_keeps_its_permissions_until_it_gets_a_group(cluster, directory):
    open_to_all_users(cluster.repository)
    source_path = directory / "source.raw"
    source_path.write_bytes(make_image_bytes(MIB))

    with use_umask(0o077):
        cluster.run_command("cluster", "init")
        result = cluster.run_command("image", "publish", "lab", source_path)

    assert "cluster init --group" in result.stderr
    assert {mode for mode, _ in get_file_permissions(cluster.repository)} == {0o644}

    cluster.run_command("cluster", "init", "--group", os.getegid())

    assert "Warning" not in cluster.run_command("image", "publish", "lab", source_path).stderr
    assert get_file_permissions(cluster.repository) == {(0o640, os.getegid())}


@requires_root
def test_acl_gives_no_further_group_access(cluster, directory):
    directory.chmod(0o755)
    owner_tag, group_tag, named_group_tag, mask_tag, other_tag = 0x01, 0x04, 0x08, 0x10, 0x20
    permissions = {owner_tag: 0o7, group_tag: 0, named_group_tag: 0o7, mask_tag: 0o7, other_tag: 0}
    set_acl(cluster.repository, "default", permissions, NOBODY_ID)
    for path in [cluster.repository, *cluster.repository.iterdir()]:
        os.chown(path, -1, DAEMON_GROUP_ID)
        set_acl(path, "access", permissions, NOBODY_ID)

    cluster.run_command("cluster", "init", "--group", DAEMON_GROUP_ID)
    cluster.publish_image("lab", make_image_bytes(MIB))

    assert get_file_permissions(cluster.repository) == {(0o640, DAEMON_GROUP_ID)}
    for path in cluster.repository.iterdir():
        assert (is_readable(path, DAEMON_GROUP_ID), is_readable(path, NOBODY_ID)) == (True, False)


def test_unknown_group_is_refused(cluster):
    result = cluster.run_command("cluster", "init", "--group", "no-such-group", expected_code=2)

    assert "no such group" in result.stderr


@requires_root
def test_root_without_access_is_told_about_root_squash(cluster, directory):
    """Without capabilities, root is as unprivileged as on an export with root_squash."""
    repository = directory / "mount"
    repository.mkdir(0o755)
    os.chown(repository, NOBODY_ID, NOBODY_ID)
    arguments = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", BOOTCACHE, "cluster", "init",
                 "--repository", repository, "--array-reads-per-second", "15000"]

    result = subprocess.run(arguments, env=cluster.environment, capture_output=True, text=True)

    assert (result.returncode, "no_root_squash" in result.stderr) == (1, True)


@requires_root
def test_root_without_read_access_is_told_about_anongid(cluster):
    os.chown(cluster.repository, NOBODY_ID, NOBODY_ID)
    arguments = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", BOOTCACHE, "image", "list"]

    result = subprocess.run(arguments, env=cluster.environment, capture_output=True, text=True)

    assert (result.returncode, "anongid" in result.stderr) == (1, True)


@requires_root
def test_denial_of_the_daemons_user_despite_the_mode_is_reported(cluster, directory):
    if subprocess.run(["bwrap", "--dev-bind", "/", "/", "true"]).returncode != 0:
        pytest.skip("this machine does not permit namespaces")
    directory.chmod(0o755)
    etc_directory = directory / "etc"
    (etc_directory / "bootcache").mkdir(parents=True)
    shutil.copy(cluster.key_file, etc_directory / "bootcache/cluster.key")
    (etc_directory / "passwd").write_text(f"bootcache:x:{NOBODY_ID}:{NOBODY_ID}::/:/bin/false\n")
    (etc_directory / "group").write_text(f"lab:x:{DAEMON_GROUP_ID}:bootcache\n")

    def run_as_installed(*arguments):
        return subprocess.run(
            ["bwrap", "--dev-bind", "/", "/", "--bind", etc_directory, "/etc", "--tmpfs", "/run",
             BOOTCACHE, *arguments],
            env=cluster.environment | {"BOOTCACHE_KEY_FILE": "/etc/bootcache/cluster.key"},
            capture_output=True, text=True)

    result = run_as_installed("cluster", "init", "--group", "lab")
    assert (result.returncode, "Warning" in result.stderr) == (0, False)
    assert re.search("repository +ok", run_as_installed("diagnose").stdout)

    deny_user_access(cluster.repository / "catalog", NOBODY_ID)

    assert re.search("repository +FAILED.*manage-gids=y", run_as_installed("diagnose").stdout)
    assert "manage-gids=y" in run_as_installed("cluster", "init", "--group", "lab").stderr
