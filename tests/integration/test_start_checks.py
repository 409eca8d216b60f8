"""`diagnose` finds what would fail the start of a guest on any host."""

import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import make_image_bytes
from processes import PROJECT_DIRECTORY

NAMESPACE_ARGUMENTS = ["unshare", "--map-root-user", "--mount"]
DIAGNOSE = ["diagnose", "--min-free-space", "0"]
HOOK_PATH = "etc/libvirt/hooks/qemu.d/bootcache"
LOCAL_RULES_PATH = "etc/apparmor.d/local/usr.sbin.libvirtd"
CONFIG_PATH = "etc/bootcache/bootcache.toml"
PROGRAM_PATH = "usr/local/bin/bootcache"
HOST_FILES = {
    "etc/passwd": "libvirt-qemu:x:64055:0::/:/bin/false\n",
    "etc/group": "qemu:x:0:\n",
    "etc/apparmor.d/usr.sbin.libvirtd": "profile libvirtd {\n}\n",
    LOCAL_RULES_PATH: "/usr/local/bin/bootcache PUx,\n",
    HOOK_PATH: "",
    "run/libvirt/libvirt-sock": "",
    "sys/module/apparmor/parameters/enabled": "Y\n",
    CONFIG_PATH: "",
}


def start_private_host(cluster, change_command):
    """Start an agent that sees HOST_FILES, after the shell has run `change_command` on them."""
    if subprocess.run([*NAMESPACE_ARGUMENTS, "true"]).returncode != 0:
        pytest.skip("this machine does not permit user namespaces")
    cluster.directory.chmod(0o711)
    [agent] = cluster.register_host(roles=["agent"], agent_options=["--socket-group", "qemu"])
    root_directory = cluster.directory / f"{agent.name}-root"
    for name, text in HOST_FILES.items():
        path = root_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    shutil.copy(PROJECT_DIRECTORY / "packaging/libvirt-hook", root_directory / HOOK_PATH)
    (root_directory / CONFIG_PATH).write_text(f'run-directory = "{agent.run_directory}"\n')
    (root_directory / PROGRAM_PATH).parent.mkdir(parents=True)
    (root_directory / PROGRAM_PATH).symlink_to(Path(agent.arguments[0]).resolve())
    agent.data_directory.mkdir(parents=True)
    agent.environment["DATA_DIRECTORY"] = str(agent.data_directory)
    script = f'cd "$0"; {change_command}; cd -; for path in /run /sys/module /usr/local /etc; '
    script += 'do mount -n --bind "$0$path" $path; done; exec "$@"'
    agent.arguments[:0] = [*NAMESPACE_ARGUMENTS, "sh", "-ec", script, root_directory]
    agent.start()
    return agent


@pytest.mark.parametrize("change_command, cause", [
    (f"rm {HOOK_PATH}", "no executable bootcache hook"),
    (f"chmod -x {HOOK_PATH}", "no executable bootcache hook"),
    (f": >{HOOK_PATH}", "no executable bootcache hook"),
    (f"sed -i 's/^/#/' {LOCAL_RULES_PATH}", "AppArmor"),
    (f"echo 'memroy = 1' >>{CONFIG_PATH}", "unknown key"),
    (f"ln -sf missing {CONFIG_PATH}", "symbolic link whose target does not exist"),
    (f": >{CONFIG_PATH}", "check that an agent is running with this --run-directory"),
    (f"sed -i 's/$/\\r/' {HOOK_PATH}", "fails a power-on with exit code 127"),
    (f"sed -i 1d {HOOK_PATH}", "lacks a #! line"),
    (f"sed -i '2i exit 0' {HOOK_PATH}", "does not call this agent"),
    ("sed -i s/:0:/:64055:/ etc/passwd", "--socket-group"),
    ('mount -n -t tmpfs -o nr_inodes=64 none "$DATA_DIRECTORY"', "free inodes"),
])
def test_diagnose_names_the_host_where_a_start_would_fail(cluster, change_command, cause):
    start_private_host(cluster, "true")
    agent = start_private_host(cluster, change_command)

    checks = cluster.run_json_command(*DIAGNOSE, "--all-hosts", expected_code=1)["checks"]
    [failure] = [check for check in checks if not check["ok"]]
    assert failure["name"] == "host host2" and cause in failure["detail"]
    local_options = ["--name", "host2", "--run-directory", agent.run_directory]
    assert cause in cluster.run_command(*DIAGNOSE, *local_options, expected_code=1).stdout

    cluster.run_command("host", "drain", "host2")
    cluster.run_command(*DIAGNOSE, "--all-hosts")


@pytest.mark.parametrize("change_command", [
    f"rm {HOOK_PATH} run/libvirt/libvirt-sock",
    f"mv {HOOK_PATH} etc/libvirt/hooks/qemu",
    f"rm {LOCAL_RULES_PATH}; echo N >sys/module/apparmor/parameters/enabled",
])
def test_diagnose_accepts_other_working_installations(cluster, change_command):
    start_private_host(cluster, change_command)
    assert "ready agents: 1" in cluster.run_command(*DIAGNOSE, "--all-hosts").stdout


@pytest.mark.parametrize("pattern", ["_control", "_placeholder.raw", "guest*"])
def test_diagnose_finds_a_deleted_file_of_the_run_directory(cluster, pattern):
    agent = start_private_host(cluster, "true")
    cluster.publish_image("image", make_image_bytes())
    cluster.create_desktop("guest", "image", agent=agent)
    for path in agent.run_directory.glob(pattern):
        path.unlink()
    result = cluster.run_command(*DIAGNOSE, "--all-hosts", expected_code=1)
    assert "restart the agent" in result.stdout


def test_diagnose_finds_a_missing_map(cluster):
    cluster.publish_image("image", make_image_bytes())
    cluster.start_hosts(1)
    cluster.run_command("image", "warm")
    [path] = cluster.repository.glob("*.map")
    path.unlink()
    result = cluster.run_command(*DIAGNOSE, "--all-hosts", expected_code=1)
    assert "restore the file" in result.stdout


def test_agent_makes_the_placeholder_of_an_earlier_release_writable(cluster):
    """libvirt 11.3 opens the placeholder of a SATA or IDE disk for writing."""
    [agent] = cluster.register_host(roles=["agent"])
    agent.start()
    path = agent.run_directory / "_placeholder.raw"
    path.chmod(0o444)
    agent.restart()
    assert path.stat().st_mode & 0o757 == 0o644
