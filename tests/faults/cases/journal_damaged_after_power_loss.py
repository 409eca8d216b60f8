"""A write that only the host's journal holds survives power loss. Damage to it refuses only its desktop."""

import time

from common import MIB, WORK_DIRECTORY, assert_control, assert_property, create_ext4_image, run_program
from export_commands import classify_export, run_export
from flushed_record_damaged_after_power_loss import IMAGE_PATH, simulate_power_loss
from nbd_client import FLAG_FUA, Client
from overlay_desktops import DATA_DIRECTORY, PAYLOAD, read_outcome, start_cluster, write_payload

DESKTOPS = ("intact", "damaged")


def start_journal(cluster):
    """Flush until the agent has created its journal."""
    client = Client(cluster.create_desktop(0, "first"))
    for _ in range(20):
        assert_control(client.write_bytes(0, b"F" * 4096, FLAG_FUA) == 0, "a FUA write failed without a fault")
    client.close()
    time.sleep(1)


def run_check():
    create_ext4_image(IMAGE_PATH, 200 * MIB)
    DATA_DIRECTORY.mkdir()
    run_program("mount", "-o", "loop", IMAGE_PATH, DATA_DIRECTORY)
    cluster = start_cluster()
    start_journal(cluster)
    paths = [cluster.create_desktop(0, desktop) for desktop in DESKTOPS]
    for path in paths:
        write_payload(path).close()
    simulate_power_loss(cluster)
    overlay = next(DATA_DIRECTORY.rglob("damaged.overlay")).read_bytes()
    assert_control(PAYLOAD not in overlay, "the overlay's own file has the write")
    with next(DATA_DIRECTORY.rglob("*.journal")).open("r+b") as file:
        file.seek(file.read().rindex(PAYLOAD[:16]))
        file.write(b"X")
    cluster.start_daemon("agent", 0)
    cluster.wait_until_ready()
    outcomes = {}
    for desktop, path in zip(DESKTOPS, paths):
        run_export(desktop, WORK_DIRECTORY / desktop)
        outcomes[desktop] = read_outcome(path), classify_export(WORK_DIRECTORY / desktop)
    summary = f"with one damaged byte in the journal, the read and the export give {outcomes}"
    assert_property(set(outcomes["intact"]) == {"written bytes"}, summary)
    assert_property(outcomes["damaged"][0] == "refusal" and "image bytes" not in outcomes["damaged"], summary)
    return summary
