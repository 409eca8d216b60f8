"""docs/vm-managers.md with Debian's Nova and tgt. test_proxmox.py covers its last section."""

import shlex

import pytest

from debian_site import read_code_blocks

IMAGE_ID = "11111111-2222-4333-8444-555555555555"
INSTANCE_DIRECTORY = "/var/lib/nova/instances/00000000-0000-4000-8000-000000000001"
PC_ARGUMENTS = {
    "bios": "-boot n",
    "uefi": "-bios /usr/share/ovmf/OVMF.fd -kernel /usr/lib/ipxe/ipxe.efi",
}


@pytest.fixture(scope="module", autouse=True)
def mount_versions(site):
    if site.nfs_version == "3":
        pytest.skip("the NFS version makes no difference to a manager")
    site.mount_versions()


def read_block(heading, language, image_name):
    [block] = read_code_blocks("vm-managers.md", heading, language)
    return block.replace("campus", image_name)


def publish_and_prune(site, image_name, sources):
    """Return the output of the prune."""
    for source in sources:
        site.hv01.run_script(f"bootcache image publish {image_name} {source}.qcow2")
    return site.hv01.run_script(f"bootcache image prune {image_name} --keep 1").stdout


def test_nova_boots_an_instance_on_a_link_whose_version_outlives_prunes(site):
    def run_nova(action):
        host.run_script(f"""[ ! -e {INSTANCE_DIRECTORY} ] || : >{INSTANCE_DIRECTORY}/console.log
            runuser -u nova -- env -C / python3 - {action} {IMAGE_ID} <nova_instance.py""")
        host.wait_for_success(f"grep -a 'GUEST version=1' {INSTANCE_DIRECTORY}/console.log")

    host = site.hv02
    # virt_type and the group stand in for the package nova-compute-qemu. This QEMU lacks SPICE.
    settings = (read_block("OpenStack Nova", "ini", "nova")
                + "[libvirt]\nvirt_type = qemu\n[spice]\nenabled = false")
    # Debian 13's Nova refuses a boot sector without a partition, so this adds one of one sector.
    site.hv01.run_script("""cp bios/golden.qcow2 nova.qcow2
        qemu-io -c 'write -P 131 450 1' -c 'write -P 1 454 1' -c 'write -P 1 458 1' nova.qcow2
        bootcache image publish nova nova.qcow2""")
    host.run_script(f"""echo {shlex.quote(settings)} >>/etc/nova/nova.conf
                        usermod --append --groups libvirt nova
                        install -d -o nova /run/lock/nova
                        IMAGE_ID={IMAGE_ID}
                        {read_block("OpenStack Nova", "sh", "nova")}""")
    assert "/var/lib/nova/instances/_base/" in publish_and_prune(
        site, "nova", ["bios/patched", "bios/week3"])
    assert site.list_versions("nova") == {1, 3}

    run_nova("spawn")
    host.run_script("""
        pid=$(pidof -s qemu-system-x86_64)
        grep '(enforce)' /proc/$pid/attr/current
        ls -l /proc/$pid/fd | grep $(bootcache image path nova@1)
        bootcache boot list | grep 'instance-00000001 .*nova@1'
        [ $(bootcache boot list | grep -c nova@1) = 1 ]
        [ $(du -s --block-size=1M /var/lib/nova/instances | cut -f1) -lt 3 ]""")
    publish_and_prune(site, "nova", ["bios/week4"])
    assert site.list_versions("nova") == {1, 4}
    run_nova("restart")
    host.run_script("virsh destroy instance-00000001")
    assert host.run_script("dmesg | sed -n '/apparmor=.DENIED.*bootcache/p'").stdout == ""


@pytest.mark.parametrize("firmware", PC_ARGUMENTS)
def test_ipxe_boots_from_a_read_only_target_across_a_prune_and_an_agent_kill(site, firmware):
    heading, name = "Physical PCs over iSCSI", f"lab-{firmware}"
    site.hv01.run_script(f"bootcache image publish {name} {firmware}/read-only.qcow2")
    site.hv01.run_script(read_block(heading, "sh", name))
    publish_and_prune(site, name, [f"{firmware}/patched", f"{firmware}/week3"])
    assert site.list_versions(name) == {1, 3}
    site.hv01.run_script("systemctl kill --kill-whom main --signal KILL bootcache-agent")

    # The PC is nested in hv02, whose QEMU is its DHCP and TFTP server, and its router.
    site.hv02.run_script(f"""
        printf %s {shlex.quote(read_block(heading, "ipxe", name))} >boot.ipxe
        systemd-run --unit {name} --same-dir qemu-system-x86_64 -accel tcg -m 128 -nodefaults \
          -display none -serial file:{name}.console {PC_ARGUMENTS[firmware]} \
          -nic user,model=e1000,net=192.168.9.0/24,tftp=/root,bootfile=boot.ipxe""")
    site.hv02.wait_for_success(f"grep -a 'GUEST version=1' {name}.console")
    site.hv02.run_script(f"systemctl stop {name}")
