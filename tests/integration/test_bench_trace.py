"""`bootcache-bench trace`, on the output of the real tools."""

import csv
import json
import subprocess
from pathlib import Path

from local_cluster import KIB, MIB
from processes import TIMEOUT_SECONDS
from test_bench import BENCH, run_bench


def run_tool(*arguments):
    subprocess.run(arguments, check=True, capture_output=True, timeout=TIMEOUT_SECONDS)


def import_rows(log_path):
    return list(csv.DictReader(run_bench("trace", "import", log_path).stdout.splitlines()))


def list_requests(rows):
    return [(row["op"], int(row["offset"]), int(row["length"])) for row in rows]


def record_fio_log(directory):
    log_path = directory / "fio.log"
    run_tool("fio", "--name=boot", f"--filename={directory}/a disk", "--size=12k", "--rw=write",
             "--fsync=2", f"--write_iolog={log_path}")
    return log_path


def test_fio_iolog_becomes_its_requests(directory):
    assert list_requests(import_rows(record_fio_log(directory))) == [
        ("write", 0, 4096), ("write", 4096, 4096), ("flush", 0, 0), ("write", 8192, 4096),
    ]


def test_import_does_not_overwrite_the_log(directory):
    log_path = record_fio_log(directory)
    run_bench("trace", "import", log_path, "--output", log_path, expected_code=2)
    assert log_path.read_text().startswith("fio version")


def test_import_fails_if_its_output_cannot_be_written(directory):
    run_tool("sh", "-c", '"$0" trace import "$1" >/dev/full; test $? = 1',
             BENCH, record_fio_log(directory))


def test_nbdkit_log_is_imported_and_replayed(directory):
    log_path, trace_path = directory / "nbdkit.log", directory / "boot.csv"
    client = (
        'qemu-io -f raw "$uri" -c "read 512 4k" -c "write 0 1k" -c "write -z 64k 64k" '
        '-c "discard 128k 64k" -c map'
    )
    run_tool("nbdkit", "-U-", "--filter=log", "memory", "1M", f"logfile={log_path}",
             "--run", client)
    assert list_requests(import_rows(log_path))[:5] == [
        ("read", 512, 4 * KIB), ("write", 0, KIB), ("zero", 64 * KIB, 64 * KIB),
        ("trim", 128 * KIB, 64 * KIB), ("flush", 0, 0),
    ]
    run_bench("trace", "import", log_path, "--output", trace_path)
    site = "--hosts 1 --desktops 2 --window 0 --think-time 0 --image-size 2MiB".split()
    storm = run_bench("storm", "--workload", "recorded", "--trace", trace_path, *site,
                      "--directory", directory, "--json")
    assert json.loads(storm.stdout)["replay"]["read_bytes"] == 2 * 4 * KIB


def test_blkparse_output_becomes_the_requests_that_the_driver_issued():
    # blkparse 1.2.0 in a Linux 6.1 guest: a direct read, an fsync on ext4, and blkdiscard.
    rows = import_rows(Path(__file__).with_name("blkparse_output.txt"))
    assert (rows[0]["issue_us"], rows[0]["complete_us"]) == ("0", "1161")
    requests = list_requests(rows)
    assert [operation for operation, _, _ in requests] == (
        ["read"] * 4 + ["write"] * 3 + ["flush", "write", "flush", "trim", "write"]
    )
    assert requests[0] == ("read", 12 * MIB, 8 * KIB)
    assert requests[6] == ("write", 40 * KIB, 28 * KIB)  # Seven merged writes.
    assert requests[10] == ("trim", 13 * MIB, MIB)
    assert all(int(row["complete_us"]) > int(row["issue_us"]) for row in rows)


def test_summary_of_a_bundled_boot_matches_its_documented_figures():
    path = str(Path(__file__).parents[2] / "traces/xfce/boot-1.csv.zst")
    summary = json.loads(run_bench("trace", "summary", "--json", path).stdout)[path]
    counts = {name: total["count"] for name, total in summary["operations"].items()}
    assert counts == {"read": 9252, "write": 1137, "flush": 76}
    assert summary["distinct_blocks_read"] == 6151
    assert "Distinct blocks read  6151 " in run_bench("trace", "summary", path).stdout
