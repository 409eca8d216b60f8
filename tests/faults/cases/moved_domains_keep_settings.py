"""Every power-on has the image and label that were last chosen for its domain, in a random sequence of moves and commands.

Three domains with one desktop ID share two hosts. Each change of a label is followed by `desktop config`.
"""

import os
import random
import uuid
from dataclasses import dataclass

from common import MIB, assert_property
from leftover_keeps_former_domains_image import run_power_cycle
from libvirt_site import DOMAIN_XML, add_host, create_cluster

SEED = int(os.environ.get("STORM_SEED", 3))
STEP_COUNT = 100
IMAGE_VALUES = {"base": 1, "exam": 2, "other": 3}
LABELS = ["A", "B", "C"]


@dataclass
class Domain:
    image: str
    label: str
    xml: str = ""
    run_directory: str = ""


def configure_domain(host, domain):
    domain.xml = host.attach_desktop("guest", domain.xml)
    host.define_domain(domain.xml)


def move_domain(domain, host, domains_by_host):
    for other_host, other_domain in list(domains_by_host.items()):
        if other_host is host or other_domain is domain:
            other_host.run_virsh("undefine", "guest")
            del domains_by_host[other_host]
    domain.xml = domain.xml.replace(domain.run_directory, str(host.agent.run_directory))
    domain.run_directory = str(host.agent.run_directory)
    host.define_domain(domain.xml)
    domains_by_host[host] = domain


def run_check():
    generator = random.Random(SEED)
    cluster = create_cluster()
    for image in ("exam", "other"):
        cluster.publish_image(image, bytes([IMAGE_VALUES[image]]) * MIB)
    hosts = [add_host(cluster), add_host(cluster)]
    hosts[1].remove_guest()
    domains = [Domain(image, label, run_directory=str(hosts[0].agent.run_directory)) for image, label in zip(IMAGE_VALUES, LABELS)]
    for domain in domains:
        hosts[0].remove_guest()
        hosts[0].run_desktop_command("create", "guest", "--image", domain.image, "--label", domain.label)
        domain.xml = DOMAIN_XML.format(uuid=uuid.uuid4())
        configure_domain(hosts[0], domain)
    domains_by_host, steps = {hosts[0]: domains[-1]}, []
    for _ in range(STEP_COUNT):
        host, image, label = generator.choice(hosts), generator.choice(list(IMAGE_VALUES)), generator.choice(LABELS)
        action = generator.choice(["move", "move", "boot", "boot", "image", "force", "label", "config", "order", "delete"])
        if action == "move" or host not in domains_by_host:
            action = "move"
            move_domain(generator.choice(domains), host, domains_by_host)
        domain = domains_by_host[host]
        if action != "move" and not host.get_desktop_info():
            action = "boot"
        steps.append(f"{action}(host={hosts.index(host)} domain={domains.index(domain)} {image} {label})")
        if action == "boot":
            actual, expected = run_power_cycle(host), (IMAGE_VALUES[domain.image], domain.label)
            assert_property(actual == expected, f"seed={SEED}: {actual=} {expected=} after {steps}")
        elif action in ("image", "force"):
            host.run_desktop_command("reset", "guest", "--image", image, *(["--force"] if action == "force" else []))
            domain.image = image
        elif action == "label":
            host.run_desktop_command("reset", "guest", "--label", label)
            domain.label = label
        elif action == "delete":
            host.run_desktop_command("delete", "guest")
        elif action == "order":
            if host.run_desktop_command("reset", "--label", label, "--all-hosts", "--image", image, expected_code=None).returncode == 0:
                for member in domains:
                    member.image = image if member.label == label else member.image
        if action in ("label", "config"):
            configure_domain(host, domain)
    return f"seed={SEED}: {sum(step.startswith('boot') for step in steps)} power-ons had their domain's settings"
