"""Times the reads that count_reads.py saved, one at a time over NBD, on a new agent whose node is
warm, and then on the same agent again.

Usage: PYTHONPATH=tests/integration python3 time_reads.py WORK_DIRECTORY PROPERTIES...
"""

import contextlib
import io
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import Cluster


def replay_reads(cluster: Cluster, log_path: Path, desktop_id: str) -> int:
    """Return the duration in milliseconds."""
    output = subprocess.check_output([
        "fio", "--name=boot", "--ioengine=nbd", "--output-format=json", f"--read_iolog={log_path}",
        f"--uri={cluster.create_desktop(desktop_id, 'lab')}",
    ], text=True)
    return int(json.loads(output[output.index("{"):])["jobs"][0]["read"]["runtime"])


def time_reads(cluster: Cluster, work_directory: Path, variants: list[str]) -> None:
    cluster.run_command("image", "publish", "lab", work_directory / "disk.raw")
    options = ["--memory", "1GiB", "--no-boot-profiles"]
    cluster.start_hosts(node_options=options[:2], agent_options=options)
    cluster.run_command("image", "warm", "lab")
    [agent] = cluster.agents
    for properties in variants * 5:
        agent.stop()
        shutil.rmtree(agent.storage_directory)
        agent.start()
        cold_ms, warm_ms = (replay_reads(cluster, work_directory / f"{properties}.iolog", name)
                            for name in ("first", "second"))
        print(f"{properties}: cold_ms={cold_ms} warm_ms={warm_ms}", file=sys.stderr)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        with contextlib.closing(Cluster(Path(directory))) as local_cluster:
            time_reads(local_cluster, Path(sys.argv[1]), sys.argv[2:])
