# D62: libvirt copied the placeholder instead of the guest's disk

**Found by.** An independent review by a model, from the failures that users of similar systems report.

**Symptom.** `virsh blockcopy` reported success and wrote a disk of 0 bytes. So did both modes of `backup-begin`. `blockpull` and an external snapshot with `--diskspec`
also succeeded, and on an ATA disk `blockresize` resized the placeholder of every guest of the host.

**Cause.** Before libvirt 9.2, the `<disk>` has an empty [placeholder](libvirt.md#nbd-reconnection-on-libvirt-90) as its source. No hook runs for these operations.

| Option | Result |
|---|---|
| A second connection to the desktop as the source | A mirror would miss the guest's writes, which go through another node. Not built |
| `<transient/>`, for which libvirt refuses block jobs | It also refuses saves |
| A placeholder whose reads fail | It needs qcow2, which a shareable disk cannot be. Not built |
| The monitor deletes the placeholder's nodes with QMP | A job can precede it. Not built |
| Hold QEMU's image locks on the file | Chosen. An unused node takes no lock, so guests start, but every job needs one. It also covers existing XML |
| `<shareable/>` with `<readonly/>` | The wrong guess: libvirt skips its check of a shareable disk's snapshot if the disk is read-only |
| `<shareable/>` alone, on every bus | Chosen, for snapshots, which take no lock |

The agent holds the lock, and so does each guest's monitor, for the time that the agent is down.

| Operation, on libvirt 9.0 and 11.3 | Now |
|---|---|
| `blockcopy`, `blockpull`, `blockresize`, `backup-begin` | Refused by QEMU, with "Failed to get ... lock" |
| `blockcommit`, and disk snapshots of a running or stopped domain | Refused by libvirt |
| Migration with `--copy-storage-all` or `--copy-storage-inc` | Refused by the hook, as before |
| `virt-clone`, also with `--force-copy` | It copies no data, and the hook refuses the clone's start, as before. Checked by hand, on 9.0 |
| `blkdeviotune`, saves | They work |
| `domblklist`, `domblkinfo` | They describe the placeholder |

**Limit.** XML from release 0.4.0 still allows an external snapshot with `--diskspec`, until `desktop config` runs again.

**Tests.** `blockcopy_writes_empty_disk`, `test_libvirt_placeholder.py`.
