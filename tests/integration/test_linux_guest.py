"""Linux boots in QEMU with the settings of `desktop config`, and verifies its own disk."""

import pytest

from linux_guest import publish_guest_image, start_guest


@pytest.mark.parametrize("frontend", ["nbd", "vhost-user"])
def test_guest_keeps_its_version_and_writes_through_faults(cluster, frontend):
    cluster.start_hosts(2, agent_options=["--memory", "8MiB"])
    agent = cluster.agents[0]
    publish_guest_image(cluster, version=1)
    cluster.create_desktop("guest", "linux", "--frontend", frontend)
    qemu, console = start_guest(cluster, "guest")
    assert console.wait_for_boot() == 1

    cluster.nodes[1].kill()
    assert console.wait_for_verification() == {1}
    publish_guest_image(cluster, version=2)
    for stop_agent in [agent.kill] * 3 + [agent.stop]:
        stop_agent()
        agent.start()
        cluster.run_desktop_command("reset", "guest", expected_code=1)
        assert console.wait_for_verification() == {1}

    qemu.kill()
    cluster.run_desktop_command("reset", "guest")
    qemu, console = start_guest(cluster, "guest")
    assert console.wait_for_boot() == 1
    assert console.wait_for_verification() == {2}
