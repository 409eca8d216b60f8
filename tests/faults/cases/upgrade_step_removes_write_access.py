"""An administrator who publishes under release 0.3.0 can still publish after the changelog's upgrade steps.

The trigger is an account in the repository's group whose write access comes from an ACL. The step for a default ACL
runs `cluster init --group`, and only tells readers to join that group. The control is a publish before that step.
"""

import shutil

from cluster import BINARY, KEY_FILE, REPOSITORY, Cluster
from common import BUILD_DIRECTORY, WORK_DIRECTORY, assert_control, assert_property, run_program
from repository_operations import create_source, describe_result

GROUP_ID = 740
USER_ID = 1501


def publish_as_administrator(content_id):
    source = create_source(content_id)
    source.chmod(0o644)
    return run_program("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", f"--groups={GROUP_ID}",
                       WORK_DIRECTORY / "bootcache", "image", "publish", "image", source, "--repository", REPOSITORY,
                       "--key-file", KEY_FILE, check=False)


def run_check():
    cluster = Cluster(0)
    shutil.copy(BINARY, WORK_DIRECTORY / "bootcache")
    BUILD_DIRECTORY.chmod(0o755)
    cluster.run_command("cluster", "init", "--group", GROUP_ID)
    run_program("setfacl", "--recursive", "--modify", f"u:{USER_ID}:rwX,d:u:{USER_ID}:rwX", REPOSITORY)
    result = publish_as_administrator(1)
    assert_control(result.returncode == 0, f"before the step, the publish had {describe_result(result)}")

    step = cluster.run_command("cluster", "init", "--group", GROUP_ID)
    result = publish_as_administrator(2)
    summary = f"the publish had {describe_result(result)}"
    assert_property(result.returncode == 0 or "ACL" in step.stdout + step.stderr, f"without a warning, {summary}")
    return summary
