"""An agent starts on a host whose /etc/fstab has an unrelated line that mount(8) ignores."""

from cluster import Cluster
from common import WORK_DIRECTORY, assert_control, assert_property, run_program, wait_until
from overlay_desktops import read_outcome, start_cluster, write_payload

VALID_TABLE = "/dev/vda1 / ext4 defaults 0 1\n/swapfile none swap sw 0 0\n"


def run_check():
    table_path = WORK_DIRECTORY / "fstab"
    table_path.write_text(VALID_TABLE)
    run_program("mount", "--bind", table_path, "/etc/fstab")  # The case has a private mount namespace.
    cluster = start_cluster(Cluster(1))
    path = cluster.create_desktop(0, "desktop")
    write_payload(path).close()
    outcomes = {}
    for line in ("# comment", "\r", "/swapfile"):
        table_path.write_text(f"{VALID_TABLE}{line}\n")
        cluster.restart_daemon("agent", 0)
        agent = cluster.processes["agent", 0]
        wait_until(lambda: agent.poll() is not None or cluster.run_command("status", check=False).returncode == 0, 20)
        outcomes[line] = read_outcome(path)
    assert_control(outcomes["# comment"] == "written bytes", f"outcomes={outcomes}")
    last_line = (WORK_DIRECTORY / "agent0.log").read_text().splitlines()[-1]
    assert_property(set(outcomes.values()) == {"written bytes"}, f"outcomes={outcomes}: {last_line}")
    return f"outcomes={outcomes}"
