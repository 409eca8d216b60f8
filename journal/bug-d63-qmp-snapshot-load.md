# D63: QMP `snapshot-load` resumes old memory on a newer disk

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

**Fix under libvirt.** `virsh snapshot-revert` restarts QEMU, which the hook refuses, but `virsh qemu-monitor-command` bypasses libvirt. No load can be refused without losing `virsh save`,
so the hook's monitor makes `snapshot-save` fail instead, and no snapshot exists to load. That needs a difference between the two kinds of save: libvirt sets every migration capability that it knows before its own
(`qemuMigrationSrcToFile`), and `snapshot-save` uses whatever is set.

| Option | Result |
|---|---|
| A `dbus-vmstate` helper that refuses `Save` outside libvirt's jobs | Not built. QEMU connects to the bus once, so every save would fail after a restart of the bus or while the helper is down, as at a host's shutdown |
| The capability `block`, which 7.2 refuses for snapshots | Not built. libvirt does not clear it, so a save would copy the disk |
| The capability `dirty-bitmaps`, and a disabled bitmap on a `null-co` node with a name of 256 bytes | Chosen. `add_bitmaps_to_list` refuses that name in 7.2 and in the development branch, before any memory is written, and the guest continues |

libvirt can run a QMP command between its own reset of the capabilities and its `migrate`, which would then fail. The monitor therefore removes the bitmap, sets the capability, waits for any
running job with a `virsh metadata` command, and only then adds the bitmap. It repeats that after each job, such as a dump.
A job that ended between two polls at first left the guest unprotected until the next one. Such a job still rewrites the status file, so each change of that file's time now makes the monitor query the capability.
Repeating the commands instead would never end, because the metadata command rewrites the file too.

**Cost.** At least two more `virsh` processes per start, and libvirt marks every domain as tainted by a monitor command. libvirt 11 uses `snapshot-save` for its own internal snapshots,
so those of a domain with the XML of 0.4.0 now fail when they are made. The hook had refused only their revert.

**Remaining.** QEMU has no command-line option for that capability or for a bitmap, so a snapshot is possible until the monitor's commands have run, after the guest's start and after each job.
In five runs with libvirt 9.0, that took 0.12 to 0.25 s after `virsh start` had returned, and 1.0 to 1.1 s after `virsh dump`. The hook cannot close that interval, because it must not call libvirt, which holds the domain's lock.
A snapshot from such a moment, or from an earlier release, still loads. Fourteen capabilities were tried on the command line of QEMU 7.2, with `-global migration.x-NAME=on`:

| Capability | `snapshot-save` and `snapshot-load` |
|---|---|
| `dirty-bitmaps` | QEMU does not start, because the property does not exist |
| `block` | The save is refused. libvirt does not clear it, so its own saves would copy the disk until the monitor had run |
| `multifd` | QEMU crashes |
| `zero-copy-send` | QEMU does not start |
| `return-path`, `compress`, `release-ram`, `postcopy-ram`, `auto-converge`, `colo`, `xbzrle`, `rdma-pin-all`, `background-snapshot`, `zero-blocks` | Both succeed |

**Tests.** `snapshot_load_resumes_old_memory`, `snapshot_load_through_libvirt` and `test_libvirt_snapshot_blocker.py`.
