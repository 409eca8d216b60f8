"""An image that is published into a repository of release 0.1 is closed to other local users.

In the control, `cluster init --group` has run.
"""

import os
import subprocess

from cluster import BINARY
from common import WORK_DIRECTORY, assert_control, assert_property, run_program
from repository_operations import create_source

OLD_REPOSITORY = WORK_DIRECTORY / "old-repository"
OPTIONS = ("--repository", OLD_REPOSITORY, "--key-file", WORK_DIRECTORY / "old.key")
INIT_ARGUMENTS = ("cluster", "init", "--array-reads-per-second", "15000", *OPTIONS)
NOBODY_ID = 65534


def can_other_user_read():
    name = next(OLD_REPOSITORY.glob("*.raw")).name
    return subprocess.run(["head", "-c1", name], cwd=OLD_REPOSITORY, user=NOBODY_ID, group=NOBODY_ID, extra_groups=[],
                          capture_output=True).returncode == 0


def run_check():
    run_program(os.environ["BINARY_0_1"], *INIT_ARGUMENTS)
    run_program(BINARY, "image", "publish", "image", create_source(1), *OPTIONS)
    was_readable = can_other_user_read()
    run_program(BINARY, *INIT_ARGUMENTS, "--group", "0")
    assert_control(not can_other_user_read(), "the image is readable after `cluster init --group`")
    assert_property(not was_readable, f"uid={NOBODY_ID} can read the new image")
    return "the image is closed to other users"
