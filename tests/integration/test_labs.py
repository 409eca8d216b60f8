"""Orders: `desktop reset --label LABEL --all-hosts`, and an image that follows its domain."""

import shutil
import subprocess
import time
import uuid

import pytest

from hook_guest import HookGuest
from local_cluster import BOOTCACHE, MIB, connect_nbd, make_image_bytes
from processes import TIMEOUT_SECONDS, wait_until
from releases import get_release_program

LABEL = 'Room "B12" <&> $(x) \\ ü'
CONTENTS = {
    "campus@1": make_image_bytes(MIB, seed=1),
    "campus@2": make_image_bytes(2 * MIB, seed=2),
    "exam@1": make_image_bytes(3 * MIB, seed=3),
}
POWER_ON = "prepare start open started"
POWER_OFF = "stopped:shutdown release:shutdown"


@pytest.fixture
def site(cluster):
    """Two hosts. campus@1 is current, and campus@2 is staged."""
    cluster.publish_image("campus", CONTENTS["campus@1"])
    cluster.publish_image("campus", CONTENTS["campus@2"], "--staged")
    cluster.publish_image("exam", CONTENTS["exam@1"])
    cluster.start_hosts(2, roles=["agent"])
    return cluster


def reset_lab(cluster, *options, label=LABEL, **command_options):
    return cluster.run_command(
        "desktop", "reset", "--label", label, "--all-hosts", *options, **command_options)


def create_lab_desktop(cluster, desktop_id, host_index=0, label=LABEL):
    return cluster.create_desktop(
        desktop_id, "campus", "--label", label, agent=cluster.agents[host_index])


def write_marker(uri):
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)


def identify_disk(disk):
    """Return the version whose bytes `disk` has, and whether it has the marker."""
    content = disk.pread(disk.get_size(), 0)
    [version] = [name for name, expected in CONTENTS.items() if expected[7:] == content[7:]]
    assert content[:7] in (b"written", CONTENTS[version][:7])
    return version, content[:7] == b"written"


def identify_desktop(uri):
    with connect_nbd(uri) as disk:
        return identify_disk(disk)


def get_desktop(cluster, desktop_id, host_index=0):
    run_directory = cluster.agents[host_index].run_directory
    return cluster.run_json_command(
        "desktop", "list", desktop_id, "--run-directory", run_directory)[0]


def create_guest(cluster, desktop_id="p1"):
    create_lab_desktop(cluster, desktop_id)
    return HookGuest(cluster, desktop_id)


def boot_on_host(guest, agent):
    """Power `guest` on and off on the host of `agent`, and return the version that it booted."""
    guest.move_to_host(agent)
    guest.run_steps(POWER_ON)
    version, has_marker = identify_desktop(guest.uri)
    assert not has_marker
    guest.run_steps(f"write {POWER_OFF}")
    return version


def test_order_resets_only_its_label_on_every_host_exactly_once(site):
    uris = [create_lab_desktop(site, f"d{index}", index) for index in range(2)]
    other_uris = [create_lab_desktop(site, f"e{len(text)}", label=text) for text in ["", "C3"]]
    for uri in uris + other_uris:
        write_marker(uri)

    rows = [line.split() for line in reset_lab(site).stdout.splitlines()]

    assert rows[1:] == [["d0", "host1", "done"], ["d1", "host2", "done"]]
    assert get_desktop(site, "d1", 1)["state"] == "new"
    for uri in uris:
        assert identify_desktop(uri) == ("campus@1", False)
        write_marker(uri)
    for agent in site.agents:
        agent.restart()
    reset_lab(site, label="C3")
    assert [identify_desktop(uri)[1] for uri in uris + other_uris] == [True, True, True, False]


def test_connected_client_keeps_its_disk_through_an_agent_restart(site):
    uri = create_lab_desktop(site, "d1")
    with connect_nbd(uri) as disk:
        disk.pwrite(b"written", 0)
        assert "at the next power-on" in reset_lab(site, "--image", "exam").stdout
        assert identify_disk(disk) == identify_desktop(uri) == ("campus@1", True)
        site.agents[0].restart()
    with connect_nbd(uri) as disk:
        assert identify_disk(disk) == ("campus@1", True)
        assert get_desktop(site, "d1")["has_pending_order"]

    assert identify_desktop(uri) == ("exam@1", False)
    write_marker(uri)
    assert identify_desktop(uri) == ("exam@1", True)
    assert not get_desktop(site, "d1")["has_pending_order"]


def test_host_that_was_off_gets_an_assignment_that_a_plain_reset_followed(site):
    uri = create_lab_desktop(site, "d1", 1)
    write_marker(uri)
    site.agents[1].stop()

    assert "host2" in reset_lab(site, "--image", "campus@2").stderr
    reset_lab(site)
    site.agents[1].start()

    wait_until(lambda: get_desktop(site, "d1", 1)["state"] == "new")
    assert identify_desktop(uri) == ("campus@2", False)


def test_host_with_a_stale_repository_gets_the_order_from_its_peer(site):
    uri = create_lab_desktop(site, "d1", 1)
    write_marker(uri)
    site.agents[1].stop()
    stale_directory = shutil.copytree(site.repository, site.directory / "stale")
    reset_lab(site, "--image", "exam")
    site.agents[1].arguments += ["--repository", stale_directory]
    site.agents[1].start()

    assert identify_desktop(uri) == ("exam@1", False)


def test_booted_desktop_opens_while_no_host_can_read_the_catalog(site):
    uri = create_lab_desktop(site, "d1")
    assert identify_desktop(uri) == ("campus@1", False)
    write_marker(uri)
    site.repository.rename(site.directory / "unmounted")

    assert identify_desktop(uri) == ("campus@1", True)


def test_order_after_a_restore_from_backup_applies(site):
    uri = create_lab_desktop(site, "d1")
    backup_directory = shutil.copytree(site.repository, site.directory / "backup")
    site.run_command("host", "drain", "host2")
    site.run_command("host", "resume", "host2")
    reset_lab(site, "--image", "campus")
    write_marker(uri)
    serial = get_desktop(site, "d1")["order_serial"]
    for agent in site.agents:
        agent.stop()
    shutil.rmtree(site.repository)
    backup_directory.rename(site.repository)
    site.run_command("cluster", "restore")
    for agent in site.agents:
        agent.start()
    wait_until(lambda: time.time() > serial + 2, "the clock to pass the lost order")
    assert identify_desktop(uri) == ("campus@1", True)

    reset_lab(site, "--image", "exam")

    assert identify_desktop(uri) == ("exam@1", False)


def test_qemu_without_libvirt_gets_the_order_at_its_next_start(site):
    uri = create_lab_desktop(site, "d1")
    arguments = site.run_json_command("desktop", "config", "d1", "--format", "qemu")["arguments"]
    arguments = ["qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", *arguments]
    qemu = site.spawn_process("qemu", arguments)
    qemu.wait_while_running(lambda: get_desktop(site, "d1")["client_pids"], "QEMU's open")
    write_marker(uri)
    reset_lab(site, "--image", "exam")
    site.agents[0].restart()
    assert identify_desktop(uri) == ("campus@1", True)
    qemu.kill()
    wait_until(lambda: not get_desktop(site, "d1")["client_pids"])
    assert identify_desktop(uri) == ("campus@1", True)

    qemu.spawn()

    qemu.wait_while_running(lambda: get_desktop(site, "d1")["image"] == "exam", "the reset")
    assert identify_desktop(uri) == ("exam@1", False)


@pytest.mark.parametrize("steps, resume_steps", [
    ("", ""),
    ("stopped:saved release:saved", f"restore {POWER_ON}"),
])
def test_running_or_saved_guest_keeps_its_disk_until_its_next_power_on(site, steps, resume_steps):
    guest = create_guest(site)
    guest.run_steps(f"{POWER_ON} write {steps}")

    assert "at the next power-on" in reset_lab(site, "--image", "exam").stdout
    site.agents[0].restart()
    assert identify_desktop(guest.uri) == ("campus@1", True)
    guest.run_steps(resume_steps)
    assert identify_desktop(guest.uri) == ("campus@1", True)
    guest.run_steps(POWER_OFF)

    assert [boot_on_host(guest, agent) for agent in site.agents] == ["exam@1", "exam@1"]
    boots = site.run_json_command("boot", "list", "--label", LABEL)
    assert [boot["image"] for boot in boots] == ["campus", "exam", "exam"]


def test_failed_power_on_keeps_the_writes_and_the_version_of_the_former_image(site):
    guest = create_guest(site)
    guest.run_steps(f"{POWER_ON} write")
    reset_lab(site, "--image", "exam")
    guest.run_steps("stopped release prepare start open stopped:failed release:failed")
    site.run_command("image", "promote", "campus@2")
    site.agents[0].restart()

    assert identify_desktop(guest.uri) == ("campus@1", True)
    assert "p1" in site.run_command("image", "remove", "campus@1", expected_code=1).stderr
    assert boot_on_host(guest, site.agents[0]) == "exam@1"
    site.run_command("image", "remove", "campus@1")


@pytest.mark.parametrize("earlier_host_indexes", [[], [0], [0, 1]])
def test_image_of_a_local_reset_follows_the_domain(site, earlier_host_indexes):
    guest = create_guest(site)
    for index in earlier_host_indexes:
        assert boot_on_host(guest, site.agents[index]) == "campus@1"

    assert site.run_desktop_command("reset", "p1", "--image", "exam").stderr == ""
    reset_lab(site)

    assert boot_on_host(guest, site.agents[1]) == "exam@1"


@pytest.mark.parametrize("is_lab_order", [False, True])
def test_domain_starts_on_a_new_host_after_its_initial_version_is_removed(site, is_lab_order):
    site.create_desktop("p1", "campus@2", "--label", LABEL)
    guest = HookGuest(site, "p1")
    assert boot_on_host(guest, site.agents[0]) == "campus@2"
    if is_lab_order:
        reset_lab(site, "--image", "campus")
    else:
        site.run_desktop_command("reset", "p1", "--image", "campus")

    site.run_command("image", "remove", "campus@2")

    assert boot_on_host(guest, site.agents[1]) == "campus@1"


def test_later_command_supersedes_an_earlier_one(site):
    guest = create_guest(site)
    for is_lab, image, expected in [(False, "exam", "exam@1"), (True, "campus@2", "campus@2"),
                                    (False, "exam", "exam@1"), (False, "campus", "campus@1")]:
        if is_lab:
            reset_lab(site, "--image", image)
        else:
            site.run_desktop_command("reset", "p1", "--image", image)
        assert [boot_on_host(guest, agent) for agent in site.agents] == [expected, expected]


def test_order_does_not_apply_to_a_desktop_that_gets_the_label_later(site):
    create_lab_desktop(site, "d1")
    relabeled_uri = create_lab_desktop(site, "d2", label="C3")
    write_marker(relabeled_uri)
    reset_lab(site, "--image", "exam")

    create_lab_desktop(site, "d2")
    guest = create_guest(site)

    assert identify_desktop(relabeled_uri) == ("campus@1", True)
    assert [boot_on_host(guest, agent) for agent in site.agents] == ["campus@1", "campus@1"]


def test_local_reset_spares_another_domain_and_a_plain_client_with_the_same_id(site):
    guest = create_guest(site)
    other_uri = create_lab_desktop(site, "p1", 1)
    boot_on_host(guest, site.agents[0])

    site.run_desktop_command("reset", "p1", "--image", "exam")

    assert identify_desktop(other_uri) == ("campus@1", False)
    guest.xml = guest.xml.replace(get_desktop(site, "p1")["owner_uuid"], str(uuid.uuid4()))
    assert boot_on_host(guest, site.agents[1]) == "campus@1"


def test_repeated_local_reset_adds_no_record(site):
    desktop_ids = [f"d{index}" for index in range(300)]
    site.run_desktop_command("create", *desktop_ids, "--image", "campus")
    initial_count = len(list(site.repository.glob("catalog.*")))
    for _ in range(2):
        site.run_desktop_command("reset", *desktop_ids, "--image", "exam")
        assert len(list(site.repository.glob("catalog.*"))) == initial_count + 2


def test_repeated_local_reset_supersedes_a_desktop_created_in_between(site):
    create_lab_desktop(site, "p1")
    site.run_desktop_command("reset", "p1", "--image", "exam")
    site.run_desktop_command("delete", "p1")
    guest = create_guest(site)

    site.run_desktop_command("reset", "p1", "--image", "exam")

    assert boot_on_host(guest, site.agents[1]) == "exam@1"


def test_local_reset_succeeds_with_a_read_only_repository(site):
    uri = create_lab_desktop(site, "d1")
    options = ["--image", "exam", "--repository", site.start_array().uri]

    assert "only on this host" in site.run_desktop_command("reset", "d1", *options).stderr

    assert identify_desktop(uri) == ("exam@1", False)
    assert "read-only" in reset_lab(site, *options, expected_code=2).stderr


def test_version_that_is_assigned_to_a_label_is_not_removed(site):
    create_lab_desktop(site, "d1")
    reset_lab(site, "--image", "campus@2")
    site.run_desktop_command("delete", "d1")

    assert LABEL in site.run_command("image", "remove", "campus@2", expected_code=1).stderr

    reset_lab(site, "--image", "campus")
    site.run_command("image", "remove", "campus@2")


def test_removing_a_version_ends_its_assignment_to_a_deleted_desktop(site):
    guest = create_guest(site)
    site.run_desktop_command("reset", "p1", "--image", "campus@2")
    site.run_desktop_command("delete", "p1")

    site.run_command("image", "remove", "campus@2")

    assert boot_on_host(guest, site.agents[1]) == "campus@1"


def test_invalid_order_changes_nothing(site):
    create_lab_desktop(site, "d1")
    expected_catalog = (site.repository / "catalog").read_bytes()
    for arguments, expected_code, expected_text in [
        ([], 2, "desktop IDs"),
        (["--label", LABEL], 2, "--all-hosts"),
        (["--all-hosts"], 2, "--label"),
        (["--all-hosts", "--label", ""], 2, "--label"),
        (["--all-hosts", "--label", LABEL, "d1"], 2, "desktop IDs"),
        (["--all-hosts", "--label", LABEL, "--force"], 2, "--force"),
        (["--all-hosts", "--label", "x" * 201], 2, "200 bytes"),
        (["--all-hosts", "--label", "a\nb"], 2, "control characters"),
        (["--all-hosts", "--label", "B21"], 1, "no desktop has the label 'B21'"),
        (["--all-hosts", "--label", LABEL, "--image", "campus@9"], 1, "campus@9"),
    ]:
        result = site.run_command("desktop", "reset", *arguments, expected_code=expected_code)
        assert expected_text in result.stderr
    assert (site.repository / "catalog").read_bytes() == expected_catalog


def test_desktop_of_a_release_without_orders_gets_only_later_ones_after_its_upgrade(site):
    def create_old_desktop(host_index):
        [agent] = site.register_host(roles=["agent"])
        agent.arguments[0] = previous_program
        agent.start()
        uri = create_lab_desktop(site, f"d{host_index}", host_index)
        write_marker(uri)
        agent.stop()
        return uri

    previous_program = get_release_program("0.2.0")
    earlier_uri = create_old_desktop(2)
    time.sleep(1)  # That release's record is compared with an order by its file times, in seconds.
    reset_lab(site, "--image", "exam")
    later_uri = create_old_desktop(3)
    result = subprocess.run([previous_program, "image", "remove", "exam@1"], env=site.environment,
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and "upgrade bootcache" in result.stderr

    for agent in site.agents[2:]:
        agent.arguments[0] = BOOTCACHE
        agent.start()

    assert identify_desktop(earlier_uri) == ("exam@1", False)
    assert identify_desktop(later_uri) == ("campus@1", True)
