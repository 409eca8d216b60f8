"""docs/operations.md, command by command, with systemd, libvirt, AppArmor and kernel NFS."""

import re

import pytest

from debian_machine import COMMAND_TIMEOUT_SECONDS
from manual_runner import ManualRunner
from processes import wait_until


@pytest.mark.parametrize("host_name, firmware", [("hv01", "bios"), ("hv02", "uefi")],
                         ids=["sata", "uefi"])
def test_guest_follows_the_manual_from_publish_to_prune(site, host_name, firmware):
    host = getattr(site, host_name)
    runner = ManualRunner(site, host, firmware, name=firmware)
    run_command = runner.run_command
    runner.define_guest()

    for heading in ["Publish an image", "Boot a libvirt guest", "Patch the image"]:
        runner.follow_section(heading)
    runner.power_cycle_guest()
    # The first boot, the pilot, the promotion and the rollback.
    assert runner.booted_versions == [1, 2, 2, 1]
    # Nested OVMF can start without a read for 45 s, which ends a boot without a profile.
    if firmware == "bios":
        assert re.search("bios@2 .* 100% +2/2", runner.transcript), "an agent lacks the boot set"
    for process_name in ["libvirtd", "qemu-system-x86_64"]:
        assert "(enforce)" in run_command(f"cat /proc/$(pidof -s {process_name})/attr/current")

    runner.follow_section("Reset a lab, or assign it a version")
    runner.follow_section("Upgrade or retire a host")
    assert "running" in run_command("virsh domstate b12-01")

    for week in [3, 4, 5]:
        run_command(f"bootcache image publish campus week{week}.qcow2")
    runner.follow_section("Prune old versions")
    assert site.list_versions(firmware) == {1, 3, 4, 5}  # The guest is running version 1.
    runner.power_cycle_guest()
    runner.follow_section("Prune old versions")
    assert (runner.booted_versions[-1], site.list_versions(firmware)) == (5, {3, 4, 5})
    assert run_command("dmesg | sed -n '/apparmor=.DENIED.*bootcache/p'") == ""
    run_command("virsh destroy b12-01")


def test_removal_timer_completes_a_prune_after_a_host_returns(site):
    site.hv01.run_script("""bootcache image publish spare bios/golden.qcow2
                            bootcache image publish spare bios/patched.qcow2""")
    site.hv02.run_script("systemctl stop bootcache-agent")
    site.hv01.run_script("bootcache image prune spare --keep 1")
    assert site.list_versions("spare") == {1, 2}

    site.hv02.run_script("systemctl start bootcache-agent")
    for machine in [site.array, site.hv02, site.hv01]:  # The period plus RandomizedDelaySec.
        machine.run_script("date --set '20 minutes'")

    wait_until(lambda: site.list_versions("spare") == {2}, "the removal of spare@1",
               COMMAND_TIMEOUT_SECONDS, poll_interval=5)


def test_unchanged_blocks_are_shared_through_nfs_4_2_and_copied_through_nfs_3(site):
    def measure_added_mib(options=""):
        used_command = "sync; df --output=used --block-size=1M /srv/bootcache | tail -1"
        used_mib = int(site.array.run_script(used_command).stdout)
        site.hv01.run_script(f"""dd if=/dev/urandom of=weekly.raw bs=1M count=4 conv=notrunc
                                 bootcache image publish weekly weekly.raw {options}""")
        return int(site.array.run_script(used_command).stdout) - used_mib

    site.hv01.run_script("head -c 32M /dev/urandom >weekly.raw")

    added_mib = [measure_added_mib(), measure_added_mib(), measure_added_mib("--no-clone")]
    assert added_mib == pytest.approx([32, 4 if site.nfs_version == "4.2" else 32, 32], abs=1)
    site.hv02.run_script("bootcache image verify weekly@1 weekly@2")


def test_denial_by_the_nfs_server_names_its_cause_and_the_remedy_works(site):
    site.array.run_script("groupadd --gid 2000 lab; useradd --system --uid 740 bootcache\n"
                          "exportfs -f")
    site.run_on_hosts("""groupadd --gid 2000 lab
                         usermod --append --groups lab bootcache
                         systemctl restart bootcache-node bootcache-agent""")

    assert "manage-gids=y" in site.hv01.run_script("bootcache cluster init --group lab").stdout
    assert re.search("repository +FAILED.*manage-gids=y",
                     site.hv01.run_script("bootcache diagnose", expected_code=1).stdout)
    site.hv01.wait_for_success("bootcache status | grep 'hv02  agent.*manage-gids=y'")
    site.hv02.wait_for_success("bootcache diagnose | grep 'FAILED.*root_squash.*anongid'")

    site.array.run_script("""usermod --append --groups lab bootcache
                             sed -i s/anongid=740/anongid=2000/ /etc/exports
                             exportfs -r
                             exportfs -f
                             chmod -R g+r /srv/bootcache""")
    site.hv01.wait_for_success("bootcache diagnose")
    site.hv02.wait_for_success("bootcache diagnose")


def test_saved_guest_survives_a_host_reboot_and_boots_its_former_disk_after_uninstalling(site):
    """This test is the last one, because it removes the package from hv01."""
    runner = ManualRunner(site, site.hv01, "bios", name="saved")
    runner.define_guest()
    runner.follow_section("Publish an image")
    runner.follow_section("Boot a libvirt guest")
    runner.run_command("bootcache image publish campus patched.qcow2")
    runner.run_command("echo 'ON_SHUTDOWN=suspend\nON_BOOT=start' >>/etc/default/libvirt-guests")

    site.hv01.reboot_machine()

    site.hv01.wait_for_success("virsh domstate saved --reason | grep 'running (restored)'")
    assert re.search("saved +hv01 +connected +saved +1 ",
                     runner.run_command("bootcache desktop list"))

    runner.follow_section("Uninstall")
    runner.run_command("virsh start b12-01")
    assert runner.booted_versions == [1, 1]
