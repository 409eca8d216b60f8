"""A restored guest that wrote only one of its two desktops powers on after a host shutdown, which calls no hook."""

from common import WORK_DIRECTORY, assert_property
from lifecycle_site import LifecycleHost, summarize_result
from rotated_log_hides_unreported_save import create_host, renew_boot_id


def run_check():
    host = create_host(LifecycleHost)
    host.add_second_desktop("second")
    for alias in ("ua-bootcache", "ua-second"):
        host.start_clean_guest("second")
        host.run_virsh("save", "guest", WORK_DIRECTORY / "guest.save")
        host.run_virsh("restore", WORK_DIRECTORY / "guest.save")
        host.write_to_device(alias, 4096, 0xA1)
        host.hook_path.chmod(0o644)
        host.run_virsh("destroy", "guest")
        host.hook_path.chmod(0o755)
        host.agent.stop()
        renew_boot_id()
        host.agent.start()
        start = host.try_virsh("start", "guest")
        assert_property(start.returncode == 0, f"written disk={alias}: {summarize_result(start)}")
    return "the guest powered on"
