"""The image of a successful `virsh save` resumes, also if the log's disk is full and a full /run gains space meanwhile.

Only a libvirt that gives the hook no shutoff reason, such as 9.0, shows the bug.
"""

from common import MIB, assert_control, assert_property, mount_tmpfs
from full_run_and_log_directories_invalidate_save import LOG_PATH, STATE_DIRECTORY, save_and_restore
from libvirt_site import create_cluster
from lifecycle_site import add_host


def run_check():
    directories = [STATE_DIRECTORY, LOG_PATH.parent]
    for directory in directories:
        directory.mkdir(parents=True)
        mount_tmpfs(directory, MIB)
    host = add_host(create_cluster())
    assert_control(*save_and_restore(host, directories))
    host.write_other_hook("00-free-space", f'[ "$2" != stopped ] || truncate -c -s 0 {STATE_DIRECTORY}/filler')
    is_intact, summary = save_and_restore(host, directories)
    assert_property(is_intact, summary)
    return summary
