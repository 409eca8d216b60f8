# I17: A premature end of a container's file published zeroes if both passes met it

**Found by** the fault case `container_premature_end_of_file`, which failed once in the full test run after the fix of
[I2](bug-i2-changing-source.md).

**Symptom.** The command exited 0, and a desktop read 497 wrong blocks of 512.

**Cause.** QEMU's file driver completes a short read with zeroes, and zeroes are a valid empty table. The second pass detected that only if
its own read was complete, or ended elsewhere. A file system that ends a read at the same sector every time gave wrong bytes for a VDI, three
kinds of VMDK and the raw parent of a qcow2 file.

**Fix.** QEMU no longer opens a source. `SourceServer` serves each file with the agent's NBD server on an abstract socket, only to the same user,
and answers a short read with an error. This also holds with `--immutable`. QEMU insists on a path in two situations, and there gets an empty
qcow2 snapshot in memory, whose parent is the real input:

- A VMDK extent.
- The parent of a qcow2 file, whose name QEMU would otherwise resolve. A VMDK snapshot gets a generated descriptor without that name instead.

An independent review of the fix by a model found that it read all holes of a thin flat VMDK, and of a qcow2 file with preallocated
metadata: 30 s in place of 0.2 s for 16 GiB. QEMU looks for those only in a file of its own. The command now takes the clusters' offsets from
`qemu-img map`, and subtracts the files' holes (`thin_flat_vmdk_reads_holes`, `preallocated_qcow2_reads_holes`).

**Failed attempt.** One shared snapshot for all extents needed 150 bytes of options per extent, so that about 800 extents would have exceeded
the length of a command-line argument.

**Cost.** The command relays the container's bytes, and runs `qemu-img create` once per extent or parent. It holds up to eight descriptors per
extent. QEMU no longer locks the source, so a guest can start on it during the command, which then fails. On a loaded machine:

| Source | Before | After |
|---|---|---|
| 1 GiB of random bytes in qcow2, three alternating runs | 2.9, 2.6, 2.6 s | 2.7, 2.9, 2.9 s |
| An almost empty 900 GiB raw parent, one run | 0.3 s | 2.1 s |
| The same disk in 450 sparse VMDK extents, one run | 17 s | 35 s |

**Tests.** `container_read_ends_at_one_sector` fails without the fix for five of its seven inputs. The `test_image_*.py` tests of containers also
passed with QEMU 10.
