"""Proves that the checker accepts a correct record and detects a violation of each promise."""

import json
import zlib

import pytest

from . import record
from .checker import CheckerOptions, check_record
from .content import BLOCK_SIZE, SECTOR_SIZE, Revision, compute_sector_checksums, get_payload
from .ownership import rank_nodes
from .record import Request
from .resources import compute_rss_limit_kib

SIZE = 32 * BLOCK_SIZE
OLD_REVISION = Revision("campus", 0, SIZE)
NEW_REVISION = Revision("campus", 3, SIZE)
WRITE = Request("write", BLOCK_SIZE + 100, 300, payload_id=777)
READ = Request("read", BLOCK_SIZE, BLOCK_SIZE)
FLUSH = Request("flush")
BASE_BLOCK = OLD_REVISION.get_block(1)
WRITTEN_BLOCK = BASE_BLOCK[:100] + get_payload(777, 300) + BASE_BLOCK[400:]
HOSTS = ["host1", "host2", "host3"]
FINGERPRINT = next(fingerprint for fingerprint in (f"{value:02x}" * 16 for value in range(256))
                   if rank_nodes(HOSTS, fingerprint) == [f"{host}/node" for host in HOSTS])


class RecordBuilder:
    """Writes a record in which each event lasts one second and follows the previous one."""

    def __init__(self, directory):
        self.directory = directory
        self.time = 0
        (directory / record.ARRAY_FILE).touch()
        self.add_command("host_list", None,
                         output=json.dumps([{"name": name, "node": name} for name in HOSTS]))
        self.add_command("publish", OLD_REVISION)
        self.add_boot(OLD_REVISION)

    def add_event(self, file_name, kind, **fields):
        self.time += 2
        fields = {"start_time": self.time - 1, "time": self.time} | fields
        record.append_event(self.directory / file_name, kind, **fields)

    def add_desktop_event(self, kind, **fields):
        self.add_event(f"desktop1{record.DESKTOP_SUFFIX}", kind, **fields)

    def add_command(self, kind, revision, exit_code=0, **fields):
        self.add_event(record.ADMINISTRATION_FILE, kind, revision=revision, exit_code=exit_code,
                       is_last_copy=True, **fields)

    def add_fault(self, kind, target):
        self.add_event(record.FAULTS_FILE, kind, target=target)

    def add_array_read(self, reader):
        self.add_event(record.ARRAY_FILE, "read", reader=reader, fingerprint=FINGERPRINT,
                       fault=None)

    def add_boot(self, revision, size=SIZE):
        self.add_desktop_event("power_off")
        self.add_desktop_event("boot", host="host1", image="campus", frontend="nbd", size=size)
        self.add_request(Request("read", 0, SECTOR_SIZE), revision.get_block(0)[:SECTOR_SIZE])

    def add_request(self, request, data=b""):
        self.add_desktop_event("submit", requests=[request])
        self.add_desktop_event("complete", results=[zlib.crc32(data)])

    def list_violated_promises(self, **options):
        self.add_desktop_event("power_off")
        report = check_record(CheckerOptions(self.directory, **options))
        return sorted({violation.promise for violation in report.violations})


@pytest.fixture
def builder(tmp_path):
    return RecordBuilder(tmp_path)


def test_correct_record_has_no_violation(builder):
    builder.add_command("publish", NEW_REVISION)
    builder.add_request(Request("read", 0, SIZE), OLD_REVISION.get_bytes())
    builder.add_request(WRITE)
    builder.add_request(READ, WRITTEN_BLOCK)
    builder.add_boot(NEW_REVISION)
    builder.add_command("remove", OLD_REVISION)
    builder.add_request(Request("read", 0, SIZE), NEW_REVISION.get_bytes())
    assert builder.list_violated_promises() == []


def test_flipped_bit_violates_p1(builder):
    builder.add_request(READ, bytes([BASE_BLOCK[0] ^ 1]) + BASE_BLOCK[1:])
    assert builder.list_violated_promises() == ["P1"]


@pytest.mark.parametrize("faults, expected", [
    ([], ["P1"]), (["initial_release"], []), (["initial_release", "kill"], ["P1"]),
])
def test_only_the_initial_release_may_export_an_unrounded_size(builder, faults, expected):
    revision = Revision("campus", 1, SIZE)
    builder.add_command("publish", revision)
    for fault in faults:
        builder.add_fault(fault, "host1/agent")
    builder.add_boot(revision, revision.get_size())
    builder.add_desktop_event("reconnect", size=revision.get_size() // SECTOR_SIZE * SECTOR_SIZE
                              + SECTOR_SIZE)
    assert builder.list_violated_promises() == expected


def test_new_version_in_running_desktop_violates_p1(builder):
    builder.add_command("publish", NEW_REVISION)
    builder.add_request(Request("read", 0, SIZE), NEW_REVISION.get_bytes())
    assert builder.list_violated_promises() == ["P1"]


def test_write_that_survives_reset_violates_p1(builder):
    builder.add_request(WRITE)
    builder.add_boot(OLD_REVISION)
    builder.add_request(READ, WRITTEN_BLOCK)
    assert builder.list_violated_promises() == ["P1"]


@pytest.mark.parametrize("operation", ["write", "zero", "trim"])
def test_base_bytes_after_write_violate_p2(builder, operation):
    builder.add_request(WRITE._replace(operation=operation))
    builder.add_request(READ, BASE_BLOCK)
    assert builder.list_violated_promises() == ["P2"]


@pytest.mark.parametrize("payload_id, expected", [(777, []), (555, ["P2"])])
def test_aborted_write_that_replaces_a_later_one_violates_p2(builder, payload_id, expected):
    builder.add_desktop_event("submit", requests=[FLUSH])
    builder.add_desktop_event("abort", writes=[WRITE._replace(payload_id=555)], requests=[WRITE])
    builder.add_desktop_event("complete", results=[0, 0])
    builder.add_request(READ, BASE_BLOCK[:100] + get_payload(payload_id, 300) + BASE_BLOCK[400:])
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("fault, target, failed_request, expected", [
    ("disk_full", "host1/agent", WRITE, []),
    ("disk_full", "host1/agent", READ, ["P5"]),
    ("disk_full", "host2/agent", WRITE, ["P5"]),
    ("disk_hang", "host1/agent", FLUSH, ["P5"]),
    ("failed_writeback", "host1/agent", READ, []),
])
def test_error_needs_a_fault_of_the_agents_disk(builder, fault, target, failed_request, expected):
    builder.add_desktop_event("submit", requests=[failed_request])
    builder.add_fault(fault, target)
    builder.add_desktop_event("complete", results=["Input/output error"])
    assert builder.list_violated_promises() == expected


def test_base_bytes_after_failed_writeback_violate_p2(builder):
    builder.add_request(WRITE)
    builder.add_fault("failed_writeback", "host1/agent")
    builder.add_request(READ, BASE_BLOCK)
    assert builder.list_violated_promises() == ["P2"]


@pytest.mark.parametrize("command, booted", [("publish", OLD_REVISION), ("stage", NEW_REVISION)])
def test_boot_of_noncurrent_version_violates_p3(builder, command, booted):
    builder.add_command(command, NEW_REVISION)
    builder.add_boot(booted)
    assert builder.list_violated_promises() == ["P3"]


@pytest.mark.parametrize("booted", [OLD_REVISION, NEW_REVISION])
def test_boot_during_publish_may_get_either_version(builder, booted):
    start_time = builder.time
    builder.add_boot(booted)
    builder.add_command("publish", NEW_REVISION, start_time=start_time)
    assert builder.list_violated_promises() == []


@pytest.mark.parametrize("killed_daemon, second_reader, expected", [
    (None, "host1/node", ["P4"]),
    (None, "host2/node", ["P4"]),
    (None, "host2/agent", ["P4"]),
    ("host2/node", "host1/node", ["P4"]),
    ("host1/agent", "host2/node", ["P4"]),
    ("host1/node", "host1/node", []),
    ("host1/node", "host2/node", []),
    ("host3/node", "host2/node", ["P4"]),
    ("host1/node", "host3/node", ["P4"]),
    ("host1/node", "host2/agent", ["P4"]),
    ("all", "host2/agent", []),
])
def test_second_array_read_needs_a_lost_owner(builder, killed_daemon, second_reader, expected):
    builder.add_array_read("host1/node")
    if killed_daemon:
        builder.add_fault("kill", killed_daemon)
    builder.add_array_read(second_reader)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("starved_daemons, reader, expected", [
    (["host1/node"], "host2/node", []),
    (["host2/node", "host3/node", "host1/agent"], "host2/node", ["P4"]),
    (["host1/node", "host2/node"], "host1/agent", []),
    (["host1/node", "host3/node"], "host1/agent", ["P4"]),
])
def test_starvation_exempts_only_that_nodes_blocks(builder, starved_daemons, reader, expected):
    for daemon in starved_daemons:
        builder.add_event(record.FAULTS_FILE, "cpu_starvation", target=daemon, time=100)
    builder.add_array_read(reader)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("kill_count, delay, expected", [
    (1, 3, []), (1, 4, ["P4"]), (2, 4, ["P4"]), (3, 7, []), (3, 8, ["P4"]),
    (9, 35, []), (9, 36, ["P4"]),
])
def test_only_an_owner_that_keeps_failing_is_avoided(builder, kill_count, delay, expected):
    for _ in range(kill_count):
        builder.add_fault("kill", "host1/node")
    builder.time += delay - 2
    builder.add_array_read("host2/node")
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("commands, host, expected", [
    (["drain"], "host1", []), (["drain"], "host3", ["P4"]), (["drain", "resume"], "host1", ["P4"]),
])
def test_successor_reads_only_while_the_owner_is_drained(builder, commands, host, expected):
    for command in commands:
        builder.add_command(command, None, arguments=["host", command, host])
    builder.time += 10
    builder.add_array_read("host2/node")
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("started_node, read_delay, expected", [
    ("host1/node", -0.1, []),
    ("host1/node", 0.1, ["P4"]),
    ("host3/node", -0.1, ["P4"]),
])
def test_successor_reads_only_until_the_owner_has_started(
    builder, started_node, read_delay, expected
):
    builder.add_array_read("host2/node")
    builder.add_event(record.STARTUPS_FILE, "startup", target=started_node,
                      time=builder.time - read_delay)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("kind, fields", [
    ("complete", {"results": ["Input/output error"]}),
    ("failure", {"message": "TimeoutError"}),
    ("disconnect", {"message": "end of file"}),
])
def test_failed_read_during_node_fault_violates_p5(builder, kind, fields):
    builder.add_desktop_event("submit", requests=[READ])
    builder.add_fault("kill", "host1/node")
    builder.add_desktop_event(kind, **fields)
    assert builder.list_violated_promises() == ["P5"]


@pytest.mark.parametrize("fault, requests, is_write_kept, expected", [
    ("host_crash", [WRITE], True, []),
    ("host_crash", [WRITE], False, ["D1"]),
    ("power_loss", [WRITE], True, []),
    ("power_loss", [FLUSH, WRITE], False, []),
    ("power_loss", [WRITE, FLUSH], False, ["D2"]),
    ("power_loss", [WRITE._replace(fua=True)], False, ["D2"]),
    ("power_loss", [WRITE._replace(payload_id=1)], True, ["D2"]),
])
def test_recovery_keeps_durable_writes(builder, fault, requests, is_write_kept, expected):
    for request in requests:
        builder.add_request(request)
    builder.add_fault(fault, "host1")
    checksums = compute_sector_checksums(WRITTEN_BLOCK if is_write_kept else BASE_BLOCK)
    builder.add_desktop_event("recovery", blocks=[(1, checksums)])
    assert builder.list_violated_promises() == expected


def test_reset_of_desktop_in_use_violates_d3(builder):
    builder.add_desktop_event("reset_in_use", exit_code=0)
    assert builder.list_violated_promises() == ["D3"]


def test_removal_of_version_in_use_violates_d4(builder):
    builder.add_command("remove", OLD_REVISION)
    builder.add_request(READ, BASE_BLOCK)
    assert builder.list_violated_promises() == ["D4"]


@pytest.mark.parametrize("fault, target, expected", [
    ("kill", "host1/agent", ["D4"]),
    ("empty_disk", "host1/node", ["D4"]),
    ("empty_disk", "host1/agent", []),
])
def test_disconnected_desktop_uses_its_version_until_it_is_erased(builder, fault, target, expected):
    builder.add_event(record.FAULTS_FILE, fault, target=target, time=builder.time + 10)
    builder.add_command("remove", OLD_REVISION)
    builder.add_desktop_event("reset_in_use", exit_code=1)
    assert builder.list_violated_promises() == expected


def test_damaged_repository_violates_d5(builder):
    builder.add_command("verify", OLD_REVISION, exit_code=1)
    assert builder.list_violated_promises() == ["D5"]


def test_daemon_crash_violates_d6(builder):
    builder.add_fault("unexpected_exit", "host1/node")
    assert builder.list_violated_promises() == ["D6"]


@pytest.mark.parametrize("leak_per_sample, expected", [(0, []), (1, ["D7"])])
def test_descriptor_leak_violates_d7(builder, leak_per_sample, expected):
    for index in range(400):
        builder.add_event(record.RESOURCES_FILE, "sample", name="host1/node", pid=1,
                          descriptors=30 + index % 5 + index * leak_per_sample)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("rss_mib, expected", [(85, []), (86, ["D8"])])
def test_rss_above_the_limit_violates_d8(builder, rss_mib, expected):
    limit_kib = compute_rss_limit_kib(["--memory", "1GiB", "--memory", "20MiB"])
    builder.add_event(record.RESOURCES_FILE, "sample", name="host1/node", pid=1,
                      rss_kib=rss_mib << 10, rss_limit_kib=limit_kib)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("paused_daemon, max_latency, expected", [
    ("host1/node", 4, []),
    ("host1/node", 3, ["D9"]),
    ("host2/agent", 3, ["D9"]),
    ("host1/agent", 3, []),
])
def test_slow_read_with_a_healthy_agent_violates_d9(builder, paused_daemon, max_latency, expected):
    builder.add_desktop_event("submit", requests=[READ])
    builder.add_fault("pause", paused_daemon)
    builder.add_desktop_event("complete", results=[zlib.crc32(BASE_BLOCK)])
    assert builder.list_violated_promises(max_failover_latency=max_latency) == expected


@pytest.mark.parametrize("starved_daemon, latency, expected", [
    ("host1/node", 6, []), ("host1/node", 6.1, ["D9"]),
    ("host1/agent", 7, []), ("host1/agent", 7.1, ["D9"]),
])
def test_default_limit_excludes_the_agents_starvation(builder, starved_daemon, latency, expected):
    builder.add_desktop_event("submit", requests=[READ])
    builder.add_fault("cpu_starvation", starved_daemon)
    builder.time += latency - 4
    builder.add_desktop_event("complete", results=[zlib.crc32(BASE_BLOCK)])
    assert builder.list_violated_promises() == expected


def test_coverage_sums_the_last_counters_of_each_process(builder):
    for pid, value in ((1, 5), (1, 7), (2, 3)):
        builder.add_event(record.COVERAGE_FILE, "sample", name="host1/node", pid=pid,
                          counters={"hits": value})
    report = check_record(CheckerOptions(builder.directory))
    assert report.statistics["metric of nodes hits"] == 10
