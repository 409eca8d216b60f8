"""Runs the daemons of host 0 as an unprivileged user."""

import os
import shutil

from cluster import BINARY, KEY_FILE
from common import BUILD_DIRECTORY, WORK_DIRECTORY

SERVICE_ID = 740


def use_service_account(cluster):
    program, wrapper = WORK_DIRECTORY / "bootcache", WORK_DIRECTORY / "run-as-service"
    shutil.copy(BINARY, program)
    wrapper.write_text(f'#!/bin/sh\nexec setpriv --reuid={SERVICE_ID} --regid={SERVICE_ID} --clear-groups '
                       f'{program} "$@"\n')
    for path in (wrapper, BUILD_DIRECTORY):
        path.chmod(0o755)
    os.chown(KEY_FILE, SERVICE_ID, SERVICE_ID)
    cluster.run_command("cluster", "init", "--group", SERVICE_ID)
    cluster.binaries = {(role, 0): wrapper for role in ("node", "agent")}
