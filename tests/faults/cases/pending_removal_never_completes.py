"""A pending removal completes once every agent has confirmed that the version is unused.

The trigger is that a different host is off at each run of the timer's command, although each answers in most runs.
"""

import signal

from common import assert_control, assert_property
from repository_operations import create_cluster, describe_result, list_versions, publish_content

HOST_COUNT = 3
TIMER_RUN_COUNT = 12


def run_while_agent_is_down(cluster, host, *arguments):
    cluster.stop_daemon("agent", host, signal.SIGTERM)
    result = cluster.run_command(*arguments, check=False)
    cluster.start_daemon("agent", host)
    cluster.wait_until_ready()
    return result


def start_pending_removal(cluster, number):
    result = run_while_agent_is_down(cluster, 0, "image", "remove", f"image@{number}")
    assert_control(number in list_versions(cluster), f"version={number} is not pending: {describe_result(result)}")


def run_check():
    cluster = create_cluster(HOST_COUNT)
    for content_id in (1, 2, 3):
        publish_content(cluster, content_id)
    cluster.start_daemons()
    start_pending_removal(cluster, 1)
    for _ in range(TIMER_RUN_COUNT):
        result = cluster.run_command("image", "remove", "--pending")
    assert_control(1 not in list_versions(cluster), f"with every agent up: {describe_result(result)}")

    start_pending_removal(cluster, 2)
    for index in range(TIMER_RUN_COUNT):
        result = run_while_agent_is_down(cluster, (index + 1) % HOST_COUNT, "image", "remove", "--pending")
    is_removed = 2 not in list_versions(cluster)
    summary = f"is_removed={is_removed} after {TIMER_RUN_COUNT} runs; the last had {describe_result(result)}"
    assert_property(is_removed, summary)
    return summary
