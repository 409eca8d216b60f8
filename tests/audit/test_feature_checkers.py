"""Proves that the checker detects violations by leases, outage boots, sites and image files."""

import errno
import json
import zlib

import pytest

from . import record
from .content import BLOCK_SIZE, SECTOR_SIZE
from .history import NO_MAJORITY_TEXT
from .ownership import rank_nodes
from .record import Request
from .test_checker import (BASE_BLOCK, FINGERPRINT, HOSTS, NEW_REVISION, OLD_REVISION, SIZE,
                           RecordBuilder)

REMOTE_NODES = rank_nodes(["host4", "host5"], FINGERPRINT)
NO_MAJORITY = {"exit_code": 1, "diagnostics": NO_MAJORITY_TEXT}


class SiteBuilder(RecordBuilder):
    """A record with outage boots, two remote hosts, and both revisions as versions 1 and 2."""

    def __init__(self, directory):
        super().__init__(directory)
        self.add_desktop_event("power_off")
        self.add_command("host_list", None, output=json.dumps([
            {"name": name, "node": name, "agent": name, "site": site}
            for site, names in [("main", HOSTS), ("north", ["host4", "host5"])] for name in names]))
        self.add_command("enable_outage_boots", None)
        for version, kind, revision in [(1, "publish", OLD_REVISION), (2, "stage", NEW_REVISION)]:
            self.add_command(kind, revision, output=json.dumps(
                {"name": "campus", "version": version, "digest": f"digest{version}"}))
        self.add_file_event("restart", host="host1")

    def add_long_fault(self, kind, target, duration=100):
        """Add a fault that starts now, and overlaps the following events."""
        record.append_event(self.directory / record.FAULTS_FILE, kind, target=target,
                            start_time=self.time, time=self.time + duration)

    def add_probe(self, selection, revision, host="host1", latency=1, create_time=0):
        path, start_time = f"probe{record.DESKTOP_SUFFIX}", self.time + 1
        self.time += latency - 1
        self.add_event(path, "boot", start_time=start_time, host=host, image="campus", size=SIZE,
                       frontend="nbd", selection=selection, create_time=create_time)
        self.add_event(path, "submit", requests=[Request("read", 0, SECTOR_SIZE)])
        self.add_event(path, "complete", results=[zlib.crc32(revision.get_block(0)[:SECTOR_SIZE])])
        self.add_event(path, "power_off")

    def add_file_event(self, kind, **fields):
        self.add_event(f"host1{record.FILE_SUFFIX}", kind, **fields)

    def add_selection(self, method="link", version=1, requested_version=None):
        self.add_file_event("select", method=method, image="campus",
                            requested_version=requested_version,
                            file=f"/mount/campus/{version}-digest{version}.raw")

    def add_removal(self):
        self.add_command("remove", OLD_REVISION, version=("campus", 1))


@pytest.fixture
def builder(tmp_path):
    return SiteBuilder(tmp_path)


@pytest.mark.parametrize("selection, revision, expected", [
    ("current", NEW_REVISION, []), ("current", OLD_REVISION, ["P3"]),
    ("named", OLD_REVISION, []), ("named", NEW_REVISION, ["P3"]),
])
def test_partition_permits_no_outdated_boot(builder, selection, revision, expected):
    builder.add_long_fault("partition", "host1")
    builder.add_command("promote", NEW_REVISION)
    builder.add_probe(selection, revision)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("is_repeated, revision, expected", [
    (False, OLD_REVISION, []), (False, NEW_REVISION, []), (True, OLD_REVISION, ["P3"]),
])
def test_boot_may_miss_only_a_change_without_a_majority(builder, is_repeated, revision, expected):
    builder.add_long_fault("array_hang", "all")
    builder.add_command("promote", NEW_REVISION, **NO_MAJORITY)
    if is_repeated:
        builder.add_command("promote", NEW_REVISION)
    builder.add_probe("current", revision)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("paused_hosts, expected", [
    (["host1", "host2"], []), (["host1", "host4", "host5"], ["D13"]),
])
def test_command_needs_only_a_majority_of_the_main_site(builder, paused_hosts, expected):
    for host in paused_hosts:
        builder.add_long_fault("pause", f"{host}/agent")
    builder.add_command("order", None, **NO_MAJORITY)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("assignments, create_time, revision, expected", [
    ([NEW_REVISION], 0, NEW_REVISION, []), ([NEW_REVISION], 0, OLD_REVISION, ["P3"]),
    ([NEW_REVISION], 1000, OLD_REVISION, []),
    ([NEW_REVISION, None], 0, OLD_REVISION, []), ([NEW_REVISION, None], 0, NEW_REVISION, ["P3"]),
])
def test_boot_follows_the_last_assignment(builder, assignments, create_time, revision, expected):
    for assignment in assignments:
        builder.add_command("assign", assignment)
    builder.add_probe("assigned", revision, create_time=create_time)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("selection, host, faults, expected", [
    ("current", "host1", [("array_hang", "all")], ["D13"]),
    ("current", "host1", [("array_hang", "all"), ("pause", "host2")], ["D13"]),
    ("current", "host1", [("array_hang", "all"), ("pause", "host2"), ("kill", "host3")], []),
    ("current", "host1", [("link_cut", "host4")], ["D13"]),
    ("current", "host4", [("link_cut", "host4")], []),
    ("named", "host4", [("link_cut", "host4")], ["D13"]),
])
def test_boot_waits_for_the_array_only_without_a_majority(
    builder, selection, host, faults, expected
):
    builder.add_probe(selection, OLD_REVISION, host)
    for fault in faults:
        builder.add_long_fault(*fault)
    builder.add_probe(selection, OLD_REVISION, host, latency=9)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("reader, is_link_cut, expected", [
    (REMOTE_NODES[0], False, ["P4"]), (REMOTE_NODES[0], True, []),
    ("host4/agent", False, ["P4"]), ("host4/agent", True, ["P4"]),
    (REMOTE_NODES[1], True, ["P4"]), ("host2/node", True, ["P4"]),
])
def test_link_cut_lets_only_the_remote_owner_read_the_array(builder, reader, is_link_cut, expected):
    for host in ["host4", "host5"] if is_link_cut else []:
        builder.add_long_fault("link_cut", host)
    builder.add_array_read(reader)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("link_bytes, faults, expected", [
    (SIZE // 2, [], []), (2 * SIZE, [], ["D15"]), (2 * SIZE, ["cpu_starvation"], ["D15"]),
    (2 * SIZE, ["kill"], []),
])
def test_block_that_crosses_the_link_twice_violates_d15(builder, link_bytes, faults, expected):
    for fault in faults:
        builder.add_fault(fault, "host4/node")
    builder.add_event(record.LINK_FILE, "sample", bytes=link_bytes)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("kind, fields, expected", [
    ("read", {"checksum": zlib.crc32(BASE_BLOCK)}, []),
    ("read", {"checksum": zlib.crc32(BASE_BLOCK), "start_time": 0}, ["D9"]),
    ("read", {"checksum": zlib.crc32(BASE_BLOCK[:-1])}, ["P1"]),
    ("open", {"size": SIZE + 1}, ["P1"]),
    ("read_error", {"errno": errno.EIO}, ["P5"]),
    ("open_error", {"errno": errno.ENOENT}, ["P5"]),
])
def test_pinned_file_has_its_versions_bytes(builder, kind, fields, expected):
    builder.add_selection()
    builder.add_command("promote", NEW_REVISION)
    builder.add_file_event(kind, offset=BLOCK_SIZE, length=BLOCK_SIZE, **fields)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("fault, error_number, expected", [
    ("stop", errno.ENOENT, []), ("stop", errno.EIO, ["P5"]), ("kill", errno.ENOENT, ["P5"]),
    ("array_error", errno.EIO, ["P5"]),
])
def test_only_a_stop_of_the_agent_may_fail_an_open(builder, fault, error_number, expected):
    builder.add_selection()
    builder.add_long_fault(fault, "host1/agent")
    builder.add_file_event("open_error", errno=error_number)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("version, requested_version, expected", [
    (1, None, []), (2, None, ["P3"]), (2, 2, []), (1, 2, ["P3"]),
])
def test_clone_gets_the_current_or_requested_version(builder, version, requested_version, expected):
    builder.add_selection("clone", version, requested_version)
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("method, steps, expected", [
    ("link", [], ["D14"]), ("link", ["power_loss", "restart"], ["D14"]),
    ("link", ["unpin"], []), ("link", ["empty_disk"], []), ("path", [], []),
    ("path", ["open", "close"], ["D14"]), ("clone", ["open", "unpin"], ["D14"]),
    ("clone", ["open", "unpin", "close"], []), ("clone", ["open", "unpin", "restart"], []),
])
def test_removal_of_a_pinned_or_open_file_violates_d14(builder, method, steps, expected):
    builder.add_selection(method)
    for step in steps:
        if step in ("power_loss", "empty_disk"):
            builder.add_fault(step, "host1/agent")
        else:
            builder.add_file_event(step, size=SIZE, host="host1")
    builder.add_removal()
    builder.add_file_event("close")
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("holder, expected", [("operator", []), ("another", ["D14"])])
def test_operators_pin_holds_until_its_release(builder, holder, expected):
    builder.add_command("pin", None, version=("campus", 1), holder="operator")
    builder.add_command("unpin", None, version=("campus", 1), holder=holder)
    builder.add_removal()
    assert builder.list_violated_promises() == expected


@pytest.mark.parametrize("is_volatile, fault, is_refused, expected", [
    (True, "power_loss", True, []), (True, "power_loss", False, ["D1"]),
    (True, "host_crash", True, ["D1"]), (False, "power_loss", True, ["D1"]),
    (False, "power_loss", False, []),
])
def test_volatile_desktop_is_refused_instead_of_losing_a_write(
    builder, is_volatile, fault, is_refused, expected
):
    builder.add_desktop_event("boot", host="host1", image="campus", frontend="nbd", size=SIZE,
                              is_volatile=is_volatile)
    builder.add_request(Request("read", 0, SECTOR_SIZE), OLD_REVISION.get_block(0)[:SECTOR_SIZE])
    builder.add_request(Request("write", BLOCK_SIZE, SECTOR_SIZE, payload_id=777))
    builder.add_fault(fault, "host1/agent")
    builder.add_desktop_event("refusal" if is_refused else "recovery",
                              blocks=[(1, [zlib.crc32(BASE_BLOCK[:SECTOR_SIZE])])])
    assert builder.list_violated_promises() == expected
