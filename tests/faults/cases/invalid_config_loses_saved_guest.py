"""A saved guest keeps its writes and its managed save image while bootcache.toml has a misspelled key.

The agent runs throughout, and libvirt runs the hook. The trigger is the key `memroy` in the table [node], which the
hook does not use. The key is removed again after one virsh command.
"""

from cluster import Cluster, get_socket_path
from common import MIB, SECTOR_SIZE, WORK_DIRECTORY, assert_control, assert_property, wait_until
from nbd_client import FLAG_FUA, Client
from upgrade_hook import CONFIG_PATH, install_hook
from upgrade_libvirt import define_domain, run_virsh, start_libvirt

PAYLOAD = b"W" * SECTOR_SIZE
PAYLOAD_OFFSET = MIB // 2


def start_and_write(name):
    define_domain(name, desktop=name)
    run_virsh("start", name)
    assert_control(wait_until(lambda: "boot-id" in run_virsh("dumpxml", name).stdout, 20), f"{name} has no run label")
    client = Client(get_socket_path(0, name))
    assert_control(client.write_bytes(PAYLOAD_OFFSET, PAYLOAD, FLAG_FUA) == 0, f"the write to {name} failed")
    client.close()


def has_write(name):
    client = Client(get_socket_path(0, name))
    data = client.read_bytes(PAYLOAD_OFFSET, SECTOR_SIZE)
    client.close()
    return data == PAYLOAD


def run_virsh_with_key(key, *arguments):
    original_text = CONFIG_PATH.read_text()
    CONFIG_PATH.write_text(f'{original_text}[node]\n{key} = "1GiB"\n')
    run_virsh(*arguments, check=False)
    CONFIG_PATH.write_text(original_text)


def power_on_after_save(key):
    name = f"save-{key}"
    start_and_write(name)
    run_virsh_with_key(key, "save", name, WORK_DIRECTORY / name)
    run_virsh("start", name, check=False)
    return has_write(name)


def resume_managed_save(key):
    name = f"resume-{key}"
    start_and_write(name)
    run_virsh("managedsave", name)
    run_virsh_with_key(key, "start", name)
    run_virsh("start", name, check=False)
    return has_write(name)


def run_check():
    install_hook()
    cluster = Cluster(1)
    cluster.publish_image(MIB)
    cluster.start_daemons()
    start_libvirt()
    procedures = (power_on_after_save, resume_managed_save)
    assert_control(all(procedure("memory") for procedure in procedures), "a write was lost with a valid key")
    results = {procedure.__name__: procedure("memroy") for procedure in procedures}
    summary = f"with a misspelled key, has_write={results}"
    assert_property(all(results.values()), summary)
    return summary
