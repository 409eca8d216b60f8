"""A guest's read returns the image's bytes or an I/O error, with any XML that `desktop config` prints.

`desktop config` refuses error_policy='ignore'. With rerror_policy='ignore', QEMU reports a failed read as successful.
"""

from common import BLOCK_SIZE, MIB, WORK_DIRECTORY, assert_control, assert_property, wait_until
from libvirt_site import DOMAIN_XML, GUEST_UUID, LibvirtHost, create_cluster

IMAGE_VALUE = 0x5A
BOOT_CODE = bytes.fromhex(
    "31c0 8ed8 c6060080ee"  # ds = 0, and the buffer's first byte is 0xEE.
    "be207c b442 cd13"  # Read with the disk address packet at 0x7C20.
    "88e0 e6e9 a00080 e6e9 f4 ebfd"  # Print the status and the buffer's first byte on the debug console.
).ljust(0x20, b"\0") + bytes.fromhex("1000 0100 0080 0000 8000000000000000")  # Sector 128 to address 0x8000.
CONSOLE_PATH = WORK_DIRECTORY / "console"
CONSOLE_XML = (f"<qemu:commandline><qemu:arg value='-debugcon'/><qemu:arg value='file:{CONSOLE_PATH}'/>"
               "</qemu:commandline></domain>")


def run_guest_read(host, policy):
    """Return "refused", "error", "correct", or a description of the wrong byte."""
    xml = DOMAIN_XML.format(uuid=GUEST_UUID).replace("</domain>", CONSOLE_XML)
    xml = xml.replace("<target", f"<driver name='qemu' rerror_policy='{policy}'/><target")
    config = host.run_desktop_command("config", "guest", "--domain", "-", input_text=xml, expected_code=None)
    if config.returncode != 0:
        return "refused"
    host.define_domain(config.stdout)
    CONSOLE_PATH.unlink(missing_ok=True)
    host.run_virsh("start", "guest")
    wait_until(lambda: CONSOLE_PATH.stat().st_size == 2 or host.get_domain_state() == "paused", 30)
    is_paused = host.get_domain_state() == "paused"
    host.run_virsh("destroy", "guest")
    if is_paused:
        return "error"
    status, value = CONSOLE_PATH.read_bytes()
    if status != 0:
        return "error"
    return "correct" if value == IMAGE_VALUE else f"status=0 expected={IMAGE_VALUE:#x} actual={value:#x}"


def run_check():
    first_block = (BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(BLOCK_SIZE, b"\0")
    content = first_block.ljust(MIB, bytes([IMAGE_VALUE]))
    cluster = create_cluster(content)
    [data_path] = cluster.repository.rglob("*.raw")
    data_path.write_bytes(first_block.ljust(MIB, b"\x77"))
    [agent] = cluster.register_host(roles=["agent"], agent_options=["--read-retry-timeout", "1s"])
    agent.start()
    host = LibvirtHost(cluster)
    assert_control(run_guest_read(host, "report") == "error", "the read of a damaged block did not fail")
    outcome = run_guest_read(host, "ignore")
    data_path.write_bytes(content)
    agent.restart()
    assert_control(run_guest_read(host, "report") == "correct", "the read of the repaired block failed")
    assert_property(outcome in ("refused", "error"), f"with rerror_policy='ignore', the guest read {outcome}")
    return f"with rerror_policy='ignore': {outcome}"
