"""A user who cannot read libvirt's files cannot reset a desktop whose unreported save only those files show."""

import os
import shutil
import subprocess
from pathlib import Path

from common import MIB, WORK_DIRECTORY, assert_control, assert_property, mount_tmpfs
from rotated_log_hides_unreported_save import create_host, renew_boot_id


def reset_without_privileges(host):
    # Without capabilities, the build directory may be inaccessible.
    program = shutil.copy(os.environ["PRODUCT_BINARY"], WORK_DIRECTORY / "bootcache")
    return subprocess.run(["setpriv", "--bounding-set", "-all", "--inh-caps", "-all", program,
                           "desktop", "reset", "guest", "--run-directory", host.agent.run_directory]).returncode


def run_check():
    host = create_host()
    (mount_tmpfs(Path("/etc/libvirt"), MIB) / "qemu").mkdir(mode=0)
    host.start_and_write()
    host.run_virsh("destroy", "guest")
    assert_control(reset_without_privileges(host) == 0, "the reset of a powered-off desktop was refused")

    host.disable_monitors()
    host.start_and_write()
    host.hook_path.chmod(0o644)
    host.run_virsh("save", "guest", WORK_DIRECTORY / "guest.save")
    host.agent.stop()
    renew_boot_id()
    host.agent.start()
    assert_property(reset_without_privileges(host) != 0 and host.has_write(), "the reset discarded the saved guest's write")
    return "the reset was refused"
