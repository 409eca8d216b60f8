"""No boot at either site gets an older version after a publish that the remote site has missed (P3).

The main site boots the new version at once. A remote boot waits for the link, although its host has just booted the
previous version and has its blocks.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import MIB, SECTOR_SIZE, assert_control, assert_property
from nbd_client import Client
from remote_site import MAIN_HOSTS, REMOTE_HOSTS, RemoteSiteCluster
from sectors import get_image_bytes

# It exceeds the 2 s after which a desktop that names its version boots without the catalog.
REMOTE_WAIT_DURATION_S = 3


def boot_content_id(socket_path):
    client = Client(socket_path, 100)
    content_ids = {get_image_bytes(0, SECTOR_SIZE, content_id): content_id for content_id in (1, 2)}
    content_id = content_ids.get(client.read_bytes(0, SECTOR_SIZE))
    client.close()
    return content_id


def run_check():
    with ThreadPoolExecutor(len(REMOTE_HOSTS)) as executor, RemoteSiteCluster("sites") as cluster:
        cluster.publish_image(MIB)
        cluster.start_daemons()
        hosts = [*MAIN_HOSTS, *REMOTE_HOSTS]
        sockets = {(host, name): cluster.create_desktop(host, name) for host in hosts for name in ("before", "after")}
        content_ids = {host: boot_content_id(sockets[host, "before"]) for host in hosts}
        assert_control(set(content_ids.values()) == {1}, f"before the publish, {content_ids=}")

        cluster.set_link_cut(True)
        cluster.publish_image(MIB, content_id=2)
        remote_boots = {host: executor.submit(boot_content_id, sockets[host, "after"]) for host in REMOTE_HOSTS}
        content_ids = {host: boot_content_id(sockets[host, "after"]) for host in MAIN_HOSTS}
        time.sleep(REMOTE_WAIT_DURATION_S)
        early_hosts = [host for host, boot in remote_boots.items() if boot.done()]

        cluster.set_link_cut(False)
        content_ids |= {host: boot.result() for host, boot in remote_boots.items()}
        description = f"after the publish, {content_ids=} {early_hosts=}"
        assert_property(set(content_ids.values()) == {2} and not early_hosts, description)
        return description
