"""An intact qcow2 chain is published after its files were copied, or after a layer was committed.

docs/publishing.md promises only a warning for file times that result from copying an intact chain.
"""

from common import MIB, WORK_DIRECTORY, assert_property
from publish_sources import assert_control_publish, create_disk, publish_source, run_shell, start_cluster

CREATE_CHAIN = """mkdir {0}; cd {0}; qemu-img convert -O qcow2 ../disk.raw windows.qcow2; sleep 0.05
qemu-img create -f qcow2 -b windows.qcow2 -F qcow2 office.qcow2; qemu-io -c 'write -P 7 4M 1M' office.qcow2; sleep 0.05
qemu-img create -f qcow2 -b office.qcow2 -F qcow2 patch.qcow2; qemu-io -c 'write -P 8 5M 1M' patch.qcow2; sleep 0.05
"""
OPERATIONS = {
    # The destination has last week's copy of the parent, and cp copies the names in alphabetical order.
    "repeated-copy": "mkdir source; mv *.qcow2 source; cp source/windows.qcow2 .; "
                     "for file in source/*; do sleep 0.05; cp $file .; done",
    "committed-middle-layer": "qemu-img commit office.qcow2",
    "committed-and-kept": "qemu-img commit -d patch.qcow2",
}


def run_check():
    cluster = start_cluster()
    content = create_disk(WORK_DIRECTORY / "disk.raw", 16 * MIB)
    expected = content[:4 * MIB] + b"\7" * MIB + b"\10" * MIB + content[6 * MIB:]
    run_shell(CREATE_CHAIN.format("control"))
    assert_control_publish(cluster, "control", WORK_DIRECTORY / "control/patch.qcow2", expected)

    refusals = {}
    for name, command in OPERATIONS.items():
        run_shell(CREATE_CHAIN.format(name) + command + "; qemu-img compare patch.qcow2 ../control/patch.qcow2")
        result = publish_source(cluster, name, WORK_DIRECTORY / name / "patch.qcow2")
        if result.returncode != 0:
            refusals[name] = result.stderr.splitlines()[-1]
    assert_property(not refusals, f"refused intact chains {list(refusals)}: {next(iter(refusals.values()), '')}")
    return "every intact chain was published"
