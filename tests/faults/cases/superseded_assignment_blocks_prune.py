"""`image prune` removes an old version once its pilot desktop follows the current version again.

The pilot gets the staged version before its domain's first start. In the control, the domain has run before.
"""

from common import MIB, assert_control, assert_property
from libvirt_site import add_host, create_cluster
from lifecycle_site import summarize_result


def run_power_cycle(host):
    for command in ("start", "destroy"):
        host.run_virsh(command, "guest")


def run_patch_procedure(host, version):
    cluster = host.cluster
    cluster.publish_image("base", bytes([version]) * MIB, "--staged")
    host.run_desktop_command("reset", "guest", "--image", f"base@{version}")
    run_power_cycle(host)
    cluster.run_command("image", "promote", f"base@{version}")
    host.run_desktop_command("reset", "guest", "--image", "base")
    cluster.publish_image("base", bytes([version + 1]) * MIB)
    run_power_cycle(host)
    assert_control(host.read_bytes(0, 1)[0] == version + 1, "the pilot does not follow the current version")
    result = cluster.run_command("image", "prune", "base", "--keep", 1, expected_code=None)
    return [entry["version"] for entry in cluster.run_json_command("image", "list")], summarize_result(result)


def run_check():
    host = add_host(create_cluster())
    run_power_cycle(host)
    versions, output = run_patch_procedure(host, 2)
    assert_control(versions == [3], f"{versions=} {output}")
    host.remove_guest()
    host.run_desktop_command("create", "guest", "--image", "base")
    host.define_domain(host.attach_desktop("guest", host.xml))
    versions, output = run_patch_procedure(host, 4)
    assert_property(versions == [5], f"{versions=}, expected=[5]; prune: {output}")
    return "prune removed the pilot's former version"
