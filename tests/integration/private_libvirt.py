"""A libvirt daemon that shares no configuration, socket or guest with this machine's own."""

import shlex
import shutil
import subprocess
import uuid

from local_cluster import BOOTCACHE
from processes import PROJECT_DIRECTORY, TIMEOUT_SECONDS

# libvirt reads hooks only from /etc/libvirt, which needs a mount namespace. As a user other than
# root it keeps its state under XDG directories, and its PID namespace ends its guests with it.
SANDBOX_ARGUMENTS = [
    "bwrap", "--dev-bind", "/", "/", "--unshare-user", "--uid", "65534", "--gid", "65534",
    "--cap-drop", "ALL", "--unshare-pid", "--proc", "/proc", "--unshare-net", "--tmpfs", "/run",
    "--dev", "/dev", "--die-with-parent",
]


def can_create_namespaces():
    return subprocess.run([*SANDBOX_ARGUMENTS, "true"]).returncode == 0


def write_bootcache_wrapper(path, environment):
    """libvirt clears the environment of a hook, so a script on its PATH restores the settings."""
    settings = [f"{name}={environment[name]}" for name in environment if "BOOTCACHE_" in name]
    path.write_text(f'#!/bin/sh\nexec env {shlex.join([*settings, str(BOOTCACHE)])} "$@"\n')
    path.chmod(0o755)


class PrivateLibvirt:
    """Runs the packaged hook against the first agent of `cluster`."""

    def __init__(self, cluster, name, sandbox_arguments=()):
        home = cluster.directory / name
        (home / "etc/hooks/qemu.d").mkdir(parents=True)
        shutil.copy(PROJECT_DIRECTORY / "packaging/libvirt-hook", home / "etc/hooks/qemu.d")
        (home / "config/libvirt").mkdir(parents=True)
        (home / "config/libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (home / "config/libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        write_bootcache_wrapper(home / "bootcache", cluster.environment)
        variables = {
            "HOME": str(home),
            "XDG_CONFIG_HOME": str(home / "config"),
            "XDG_CACHE_HOME": str(home / "cache"),
            "XDG_RUNTIME_DIR": str(home),
            "PATH": f"{home}:/usr/sbin:/usr/bin",
        }
        self.variables = variables
        self._environment = cluster.environment | variables
        self.uri = f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock"
        arguments = [*SANDBOX_ARGUMENTS, *sandbox_arguments, "--bind", home / "etc", "/etc/libvirt",
                     "libvirtd"]
        cluster.spawn_process(name, arguments, variables).wait_while_running(
            lambda: self.run_virsh("list", expected_code=None).returncode == 0, "libvirtd"
        )

    def run_virsh(self, *arguments, expected_code=0):
        result = subprocess.run(
            ["virsh", "--connect", self.uri, *map(str, arguments)],
            env=self._environment | {"LIBVIRT_AUTOSTART": "0"},
            capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
        )
        assert expected_code in (None, result.returncode), result.stderr
        return result
