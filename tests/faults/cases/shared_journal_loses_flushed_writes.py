"""Every flushed write survives agent crashes and power losses while many desktops fill the host's journal.

Some desktops are idle or disconnected in each round, so their last writes are in an old segment or journal.
"""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import MIB, assert_control, assert_property, create_ext4_image, run_program
from flushed_record_damaged_after_power_loss import IMAGE_PATH, simulate_power_loss
from journal_damaged_after_power_loss import start_journal
from nbd_client import FLAG_FUA, FLUSH, connect_with_retries
from overlay_desktops import DATA_DIRECTORY, start_cluster
from sectors import get_image_bytes

DESKTOP_COUNT = 12
ROUND_COUNT = 10
CHECKED_LENGTH = 2 * MIB
FORMAT_VERSION_OFFSET = 8
LINKED_FORMAT_VERSION = 2


class Desktop:
    def __init__(self, path, seed):
        self.path = path
        self.random = random.Random(seed)
        self.expected = bytearray(get_image_bytes(0, CHECKED_LENGTH))
        self.unflushed_range = slice(0, 0)
        self.flush_count = 0
        self.is_verified = False

    def write_and_flush(self, client):
        length = self.random.choice([512, 4096, 4096, 65536, 300000])
        offset = self.random.randrange(0, CHECKED_LENGTH - length, 512)
        payload = self.random.randbytes(length)
        uses_fua = self.random.random() < 0.5
        self.unflushed_range = slice(offset, offset + length)
        if client.write_bytes(offset, payload, FLAG_FUA if uses_fua else 0) or (
                not uses_fua and client.run_request(FLUSH).error):
            raise OSError(f"the flushed write at {offset=} failed")
        self.expected[self.unflushed_range] = payload
        self.unflushed_range = slice(0, 0)
        self.flush_count += 1

    def verify_and_write(self, write_count):
        """Return the violation, if any, after write_count writes or the first failed one."""
        client = connect_with_retries(self.path, 10)
        if not client:
            return f"{self.path} is refused"
        with contextlib.closing(client):
            actual = client.read_bytes(0, CHECKED_LENGTH)
            self.expected[self.unflushed_range] = actual[self.unflushed_range]
            if actual != self.expected:
                return f"{self.path} lost a flushed write"
            self.is_verified = True
            with contextlib.suppress(OSError):
                for _ in range(write_count):
                    self.write_and_flush(client)
        return None


def is_linked_to_journal(overlay_path):
    with overlay_path.open("rb") as file:
        return file.read(FORMAT_VERSION_OFFSET + 1)[-1] == LINKED_FORMAT_VERSION


def run_check():
    create_ext4_image(IMAGE_PATH, 900 * MIB)
    DATA_DIRECTORY.mkdir()
    run_program("mount", "-o", "loop", IMAGE_PATH, DATA_DIRECTORY)
    cluster = start_cluster()
    start_journal(cluster)
    generator = random.Random(1)
    desktops = [Desktop(cluster.create_desktop(0, f"d{index}"), index) for index in range(DESKTOP_COUNT)]
    linked_overlay_count = 0
    with ThreadPoolExecutor(DESKTOP_COUNT) as executor:
        for round_index in range(ROUND_COUNT):
            selected = generator.sample(desktops, 8)
            for desktop in selected:
                desktop.is_verified = False
            futures = [executor.submit(desktop.verify_and_write, generator.choice([3, 30, 10**6])) for desktop in selected]
            while not all(desktop.is_verified or future.done() for desktop, future in zip(selected, futures)):
                time.sleep(0.01)
            time.sleep(generator.choice([0.05, 0.3, 1.2]))
            if generator.random() < 0.6:
                simulate_power_loss(cluster)
                linked_overlay_count += sum(map(is_linked_to_journal, DATA_DIRECTORY.rglob("*.overlay")))
            else:
                cluster.stop_daemon("agent", 0)
            violations = [violation for future in futures if (violation := future.result())]
            assert_property(not violations, f"{round_index=} {violations=}")
            cluster.start_daemon("agent", 0)
            cluster.wait_until_ready()
    violations = [violation for desktop in desktops if (violation := desktop.verify_and_write(0))]
    assert_property(not violations, f"at the end, {violations=}")
    assert_control(linked_overlay_count > 0, "no overlay used the journal at a power loss")
    return f"{sum(desktop.flush_count for desktop in desktops)} flushed writes survived"
