"""A label is stored as it was given, or refused."""

import json
import os

from local_cluster import MIB


def test_label_that_json_or_xml_would_change_is_refused(cluster):
    cluster.publish_image("base", b"\x01" * MIB)
    [agent] = cluster.register_host(roles=["agent"])
    agent.start()
    cluster.create_desktop("valid", "base", "--label", "Hörsaal \ufffd", agent=agent)
    for label in (os.fsdecode(b"H\xf6rsaal"), "a\ufffe", "a\uffff"):
        for arguments in (["create", "other", "--image", "base"], ["reset", "valid"]):
            result = cluster.run_desktop_command(*arguments, "--label", label, agent=agent,
                                                 expected_code=2)
            assert "expected UTF-8" in result.stderr
    [desktop] = json.loads(cluster.run_desktop_command("list", "--json", agent=agent).stdout)
    assert desktop["label"] == "Hörsaal \ufffd"
