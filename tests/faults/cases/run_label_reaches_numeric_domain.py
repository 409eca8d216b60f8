"""A failed start of one domain does not prevent another domain's saved guest from resuming.

The other domain's name is a number, which equals the ID that libvirt gave to the failed start.
"""

import re
import time
import uuid

from common import assert_control, assert_property, wait_until
from libvirt_site import DOMAIN_XML, create_cluster
from lifecycle_site import add_host, summarize_result


def resume_after_failed_start(host, name, expected_failed_id):
    host.cluster.create_desktop(name, "base", agent=host.agent)
    xml = DOMAIN_XML.format(uuid=uuid.uuid4()).replace("<name>guest<", f"<name>{name}<")
    host.define_domain(host.attach_desktop(name, xml))
    domain_uuid = re.search("<uuid>(.*)</uuid>", xml)[1]
    host.run_virsh("start", domain_uuid)
    assert_control(int(host.run_virsh("domid", domain_uuid)) + 1 == expected_failed_id, "unexpected domain ID")
    assert_control(wait_until(lambda: "boot-id" in host.run_virsh("dumpxml", domain_uuid), 30), "no run label")
    assert_control(host.try_virsh("start", "guest").returncode != 0, "the other hook did not fail the start")
    time.sleep(1)
    assert_control(wait_until(lambda: not host.find_pids("virsh"), 30), "the hook's virsh did not exit")
    host.run_virsh("managedsave", domain_uuid)
    return host.try_virsh("start", domain_uuid)


def run_check():
    host = add_host(create_cluster())
    host.write_other_hook("z-failing-hook", '[ "$1 $2" != "guest started" ]')
    result = resume_after_failed_start(host, "101", expected_failed_id=2)
    assert_control(result.returncode == 0, f"with a name that is no ID: {summarize_result(result)}")
    result = resume_after_failed_start(host, "5", expected_failed_id=5)
    assert_property(result.returncode == 0, f"the saved guest did not resume: {summarize_result(result)}")
    return "the saved guest resumed"
