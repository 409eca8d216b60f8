"""A tool may open a running guest's disk, also if it has an option named --device or --drive."""

import sys

from common import assert_control, assert_property, run_program
from export_commands import VirtualMachine
from overlay_desktops import start_cluster

TOOL_SCRIPT = "import sys, nbd_client; nbd_client.Client(sys.argv[2]).read_bytes(0, 512)"


def run_check():
    path = start_cluster().create_desktop(0, "desktop")
    machine = VirtualMachine(path)
    assert_control(machine.write_pattern(1), "the guest's write failed")
    exit_codes = {option: run_program(sys.executable, "-c", TOOL_SCRIPT, option, path, check=False).returncode
                  for option in ("--source", "--device", "--drive")}
    assert_control(exit_codes["--source"] == 0, f"exit_codes={exit_codes}")
    assert_property(not any(exit_codes.values()), f"exit_codes={exit_codes}")
    return f"exit_codes={exit_codes}"
