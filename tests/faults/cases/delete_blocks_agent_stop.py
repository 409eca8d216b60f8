"""A healthy agent stops promptly with exit code 0, also while a `desktop delete` waits for a client that then exits."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from common import assert_control, assert_property, wait_until
from overlay_desktops import start_cluster


def stop_agent(cluster, command):
    """Return (the agent's exit code, the duration of its stop in seconds)."""
    path = cluster.create_desktop(0, command)
    tool = subprocess.Popen(["qemu-io", "-f", "raw", "-c", "sleep 100000", f"nbd+unix:///?socket={path}"])
    assert_control(wait_until(lambda: '"connected"' in cluster.run_desktop_command(0, "list", "--json").stdout, 10),
                   "the tool did not connect")
    agent = cluster.processes["agent", 0]
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_desktop_command, 0, command, command, check=False)
        time.sleep(0.5)
        start_time = time.monotonic()
        agent.send_signal(signal.SIGTERM)
        time.sleep(0.3)
        tool.kill()
        tool.wait()
        result = agent.wait(90), round(time.monotonic() - start_time, 1)
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    return result


def run_check():
    cluster = start_cluster()
    control = stop_agent(cluster, "reset")
    assert_control(control[0] == 0, f"with a waiting reset: (exit_code, duration_s)={control}")
    result = stop_agent(cluster, "delete")
    summary = f"(exit_code, duration_s) with a waiting reset={control} delete={result}"
    assert_property(result[0] == 0, summary)
    return summary
