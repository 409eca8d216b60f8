"""dpkg installs and upgrades the package, in a directory of its own and without a terminal."""

import os
import shutil
import subprocess

import pytest

from private_libvirt import can_create_namespaces
from processes import BINARY_DIRECTORY, PROJECT_DIRECTORY

pytestmark = pytest.mark.release_only

CONFIG_PATH, HOOK_PATH = "etc/bootcache/bootcache.toml", "etc/libvirt/hooks/qemu.d/bootcache"
CURRENT_HOOK = (PROJECT_DIRECTORY / "packaging/libvirt-hook").read_text()
PREVIOUS_HOOK = (PROJECT_DIRECTORY / "tests/fixtures/libvirt-hook-0.2.0").read_text()


@pytest.fixture(scope="module")
def package_path(tmp_path_factory):
    if not shutil.which("dh") or not can_create_namespaces():
        pytest.skip("needs debhelper and user namespaces")
    source_directory = tmp_path_factory.mktemp("package") / "source"
    shutil.copytree(PROJECT_DIRECTORY / "packaging/debian", source_directory / "debian")
    (source_directory / "debian/changelog").write_text(
        "bootcache (99) stable; urgency=medium\n\n  * Test.\n\n"
        " -- Test <test@bootcache.invalid>  Thu, 01 Jan 2026 00:00:00 +0000\n")
    variables = {"BUILD_DIRECTORY": str(BINARY_DIRECTORY.parent), "DEB_BUILD_OPTIONS": "nostrip",
                 "DPKG_DEB_COMPRESSOR_TYPE": "none"}
    subprocess.run(["dpkg-buildpackage", "--build=binary", "--no-sign", "--no-check-builddeps"],
                   cwd=source_directory, env=os.environ | variables, check=True)
    return next(source_directory.parent.glob("bootcache_*.deb"))


@pytest.fixture
def root(directory):
    for name in ["updates", "info"]:
        (directory / "root/var/lib/dpkg" / name).mkdir(parents=True)
    (directory / "root/var/lib/dpkg/status").touch()
    return directory / "root"


def run_dpkg(root, *arguments):
    """Only `root` is writable, and the maintainer scripts find no systemd."""
    subprocess.run([
        "bwrap", "--ro-bind", "/", "/", "--bind", root, root, "--dev", "/dev", "--tmpfs", "/run",
        "--unshare-user", "--uid", "0", "--gid", "0", "--unshare-net",
        "--ro-bind", "/bin/true", shutil.which("systemd-sysusers"),
        "dpkg", f"--root={root}", "--log=/dev/null", "--force-script-chrootless", "--force-depends",
        *arguments], stdin=subprocess.DEVNULL, check=True)


def install_previous_release(root):
    """Install the two conffiles of release 0.2.0."""
    tree = root.parent / "previous"
    for path, text in {
        "DEBIAN/control": "Package: bootcache\nVersion: 0.2.0\nArchitecture: all\n"
                          "Maintainer: Test <test@bootcache.invalid>\nDescription: test\n",
        "DEBIAN/conffiles": f"/{CONFIG_PATH}\n/{HOOK_PATH}\n",
        CONFIG_PATH: "# 0.2.0\n",
        HOOK_PATH: PREVIOUS_HOOK,
    }.items():
        (tree / path).parent.mkdir(mode=0o755, parents=True, exist_ok=True)
        (tree / path).write_text(text)
    subprocess.run(["dpkg-deb", "--root-owner-group", "--build", tree], check=True)
    run_dpkg(root, "--install", f"{tree}.deb")


@pytest.mark.parametrize("hook_edit", ["", "# Edited.\n"])
def test_upgrade_keeps_edited_files_and_never_adds_a_second_hook(package_path, root, hook_edit):
    install_previous_release(root)
    (root / CONFIG_PATH).write_text('name = "edited"\n')
    (root / HOOK_PATH).write_text(PREVIOUS_HOOK + hook_edit)
    for arguments in [["--unpack", package_path], ["--configure", "bootcache"]]:
        run_dpkg(root, *arguments)
        assert list((root / HOOK_PATH).parent.iterdir()) == [root / HOOK_PATH]
    assert (root / CONFIG_PATH).read_text() == 'name = "edited"\n'
    expected_hook = PREVIOUS_HOOK + hook_edit if hook_edit else CURRENT_HOOK
    assert (root / HOOK_PATH).read_text() == expected_hook


def test_package_has_the_changelog_that_its_manual_links_to(package_path):
    listing = subprocess.check_output(["dpkg-deb", "--contents", package_path], text=True)
    assert "./usr/share/doc/bootcache/CHANGELOG.md\n" in listing


def test_first_installation_creates_both_files_and_purge_removes_them(package_path, root, capfd):
    run_dpkg(root, "--install", package_path)
    assert "keeping the edited" not in capfd.readouterr().out, "add the hook's checksum to postinst"
    assert "repository" in (root / CONFIG_PATH).read_text()
    assert (root / HOOK_PATH).read_text() == CURRENT_HOOK and os.access(root / HOOK_PATH, os.X_OK)
    run_dpkg(root, "--purge", "bootcache")
    assert not (root / CONFIG_PATH).exists() and not (root / HOOK_PATH).exists()
