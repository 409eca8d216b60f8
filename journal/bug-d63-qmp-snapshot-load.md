# D63: QMP `snapshot-load` resumes old memory on a newer disk (open under libvirt)

**Found by.** An independent review by a model (design).

**Symptom.** `snapshot-save` and `snapshot-load`, with a device list that omits the desktop, resumed memory from before a write that the disk kept.

**Cause.** Unlike `loadvm`, these commands check only the listed block nodes. The load happens inside the running QEMU, so neither a new connection nor a hook call shows it.

**What can stop a load.** `load_snapshot` in `migration/savevm.c` was read in QEMU 7.2, 10.0 and the development branch. It sends nothing to an unlisted node. Apart from
the listed nodes and the stream's own content, these can fail it:

| Condition | Usable |
|---|---|
| A device whose state is `unmigratable` | Yes, but `migration_is_blocked` then also refuses `virsh save` and `managedsave` |
| A migration blocker, such as an open VDI node | The same, and it stops only `snapshot-save` |
| The capability `multifd` | Not in 7.2 or 10.0, and libvirt sets the capabilities for each save |
| A `dbus-vmstate` helper that refuses `Load` | The only one that tells a revert from a restore. It needs a bus that outlives every guest, or all saves fail. It also runs after the memory has been overwritten |

**Fix without libvirt.** Such a guest can never resume, so it needs no save. For NBD, `desktop config --format qemu` adds a `virtio-crypto` device, which is unmigratable in all three
releases. It is function 7 of a PCI slot without function 0, which guests do not scan. A vhost-user disk already blocks `snapshot-save`.

**Open under libvirt.** `virsh snapshot-revert` restarts QEMU, which the hook refuses. `virsh qemu-monitor-command` bypasses libvirt, and the only refusal that keeps saves is the
`dbus-vmstate` helper, which was not built.

**Tests.** `snapshot_load_resumes_old_memory`. `snapshot_load_through_libvirt` is expected to fail.
