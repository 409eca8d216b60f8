"""An image that is chosen for a defined domain does not reach the next one, also if the command cannot read libvirt's files.

In the control, the same command can read them.
"""

import os
import shutil
from pathlib import Path

from common import MIB, WORK_DIRECTORY, assert_control, assert_property, run_program
from leftover_keeps_former_domains_image import create_domain, run_power_cycle
from libvirt_site import add_host, create_cluster


def reset_without_privileges(host, image, can_read_definitions):
    # Without capabilities, the build directory may be inaccessible.
    program = WORK_DIRECTORY / "bootcache"
    if not program.exists():
        shutil.copy(os.environ["PRODUCT_BINARY"], program)
    definition_directory = Path(host.libvirt.variables["XDG_CONFIG_HOME"]) / "libvirt/qemu"
    definition_directory.chmod(0o700 if can_read_definitions else 0)
    result = run_program("setpriv", "--bounding-set", "-all", "--inh-caps", "-all", "env",
                         f"XDG_CONFIG_HOME={host.libvirt.variables['XDG_CONFIG_HOME']}", program, "desktop", "reset", "guest",
                         "--image", image, "--run-directory", host.agent.run_directory, "--repository",
                         host.cluster.repository, "--key-file", host.cluster.key_file)
    definition_directory.chmod(0o700)
    return result


def run_check():
    cluster = create_cluster(b"\x01" * MIB)
    cluster.publish_image("exam", b"\x02" * MIB)
    source, destination = add_host(cluster), add_host(cluster)
    for can_read_definitions, assert_condition in ((True, assert_control), (False, assert_property)):
        create_domain(source, "base", "C3")
        create_domain(destination, "base", "B12")
        reset_without_privileges(destination, "exam", can_read_definitions)
        destination.run_virsh("undefine", "guest")
        destination.adopt_domain(source)
        result = run_power_cycle(destination)
        summary = f"{can_read_definitions=}: first byte and label are {result}, expected (1, 'C3')"
        assert_condition(result == (1, "C3"), summary)
    return summary
