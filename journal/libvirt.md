# Attaching desktops to libvirt

Results are from libvirt 9.0.0 with QEMU 7.2.22 and, where stated, libvirt 11.3.0 with QEMU 10.0.13.

## NBD reconnection on libvirt 9.0

libvirt 9.0 silently drops `<reconnect delay=…>`, so an agent restart gives the guest I/O errors.
The block node must come from `qemu:commandline`, and `qemu:override` points the device at it. The
`<disk>` element still needs a source of its own.

| Source of the unused `<disk>` | Result |
|---|---|
| None: the device is also on the command line | Not built. libvirt would not know its PCI address or boot order. |
| A read-only NBD connection to the same desktop | The first choice, because it needs no file and `domblklist` is accurate. Boot, agent restart and `managedsave` each worked, but `managedsave` **after** an agent restart failed in both attempts. libvirt makes only the format node read-only. The likely cause is that QEMU flushes the disconnected protocol node when it stops the guest. |
| An empty read-only file that the agent creates | Chosen. The same sequence passes. Backup tools see the placeholder. |

The wrong guess was that `<readonly/>` reaches the protocol node. Only a test that combined the two
events found it.

libvirt refuses `<readonly/>` on SATA and IDE, which the first tests did not cover. Those buses mark the placeholder
`<shareable/>` instead, which needs no file per desktop. Since [D62](bug-d62-placeholder-operations.md), every bus does.

## Settings of the replaced disk

Release 0.2 kept five elements and dropped the rest silently. Now everything stays unless a table in `disk_settings.cc`
names it, so a setting of a later libvirt is kept too. The vhost-user row follows `virDomainDiskVhostUserValidate`.
Refusing `cache='none'` and `io='native'` was rejected, because they are common and mean nothing for a socket; they are
removed and named. `<iotune>` works with the placeholder, because QEMU throttles the device and not its block node.

## Offline migration

The `migrate` call is the same for live and offline migration (`qemuMigrationDstPrepareAny`). Marking the XML for
`prepare` to refuse was rejected, because an offline migration defines the domain from that XML. Only a running guest's XML
has the run label, so `migrate` refuses that. Without the label, the agent refuses `-incoming` at the open, and if it cannot see
QEMU's command line, `started` refuses the job `migration in`.

## Hook sequences

From `src/qemu/qemu_{process,driver,snapshot,migration}.c` of both releases. "Open" is QEMU's open
of the disk. Every stop, also that of a failed or refused start, is `stopped`, then `release`.

| Action | Sequence | What distinguishes it |
|---|---|---|
| `start`, `create`, autostart | `prepare`, `start`, open, `started` | |
| `start` with a managed save image; `restore` | `restore`, `prepare`, `start`, open, `started` | `-incoming`. Only `restore` and `migrate` can edit the XML |
| `start --force-boot`, or after `managedsave-remove` | As `start` | The image is already deleted |
| Shutdown, `destroy`, crash | Stop | 11.3 passes a reason to `release`; 9.0 passes `-` |
| `save`, `managedsave` | Stop | On 9.0, only the status file: `<job async='save'>` until `stopped` returns |
| Failed start or restore | Any prefix of its sequence, then a stop | No stop follows a failure before `prepare` |
| Revert to a snapshot with memory | A stop if it runs, then as `start` | 9.0: internal snapshots only, with `-loadvm`. 11.3: `-incoming` or a QMP command; the job is `snapshot` |
| Revert to a snapshot without memory | A stop if it runs; with `--running`, then as `start` | |
| Migration, destination | `migrate`, `prepare`, `start`, open, `started`; offline, only `migrate` | `-incoming` |
| Migration, source | Stop | |
| The daemon restarts | `reconnect` | A failure kills the guest |
| Reboot, `reset`, `suspend`, `resume`, creating a snapshot | Nothing | |

`started` precedes the guest's first instruction, and its failure kills QEMU. The results of `stopped`
and `release` are ignored. The daemon looks for hooks at its start and on `SIGHUP`.

## Tying a disk to one virtual machine

Release 0.1 reset the desktop at each `prepare` that did not follow a `restore`, and accepted any
`restore` on a booted desktop. Clones, snapshot reverts and failed starts therefore discarded writes,
and saved memory resumed on other disks. The hook now only reports events. The agent decides, from
a stored owner, guest state and epoch (`desktop_ownership.h`), and again at each open.

| Question | Rejected | Chosen |
|---|---|---|
| Is this QEMU loading memory, and did the hook run? | The hook sequence: a revert equals a power-on, and a missing hook reports nothing. A token in the export name: existing XML and vhost-user have none | The peer's `/proc/PID/cmdline`. Tools are not affected |
| When are the old writes discarded? | At `prepare` or at the open: QEMU can still fail. At the first write: a guest that never writes would leave them visible | At `started` in release 0.2; see below. The new boot uses a second overlay file, so one record update switches or reverts |
| Was the guest saved? | The reason of `release` alone: 9.0 has none. `--force` for every reset: it breaks the patch procedure | The daemon's status file and managed save image, then the reason. Without either, the state is `unknown` |
| Which disk does a save image belong to? | The guest state alone: two hosts can both have a saved guest. Editing the XML at `prepare`: libvirt ignores the output | Boot ID and epoch in the live metadata. A hook must not wait for libvirt, so `started` leaves a detached `virsh metadata`; `restore` edits the XML itself |
| How is a disk snapshot refused? | `snapshot='no'`: a `--diskspec` with a file overrides it (tried on 9.0) | `prepare` refuses a desktop that is not a disk's top layer |
| Does a second plain QEMU get a clean disk? | Refusing it until a reset: writes are promised until `desktop reset` | It keeps the writes, if the first has exited |

The wrong guess was that failing `restore` is harmless. In 11.3, `qemuDomainObjRestore` returns 0 when
that hook fails, so `virsh start` reports success, starts nothing, and deletes the managed save image.
An agent outage would have destroyed a saved session. For a managed save, `restore` now succeeds and
puts its error in the XML, and `prepare` fails with it.

Live migration can build on this. The destination needs an announced start that admits `-incoming`,
and the handover is a transition to the next epoch of the same boot ID, after which the source's epoch
is stale. libvirt already carries the live metadata to the destination's `migrate` hook.

## Calls that are lost, repeated or followed by a failure

Release 0.2 assumed that each call arrives once, at a running agent, and that `started` means success. libvirt
runs every script in `qemu.d`, also `.dpkg-new` copies, and fails the start if any of them fails.

| Question | Rejected | Chosen |
|---|---|---|
| When does a start count? | At `started`: another hook can still fail it. A callback after `virsh metadata`: one more call that can be lost | At the first write, which waits for the record, or at a stop whose job is not `start`. Until then, both disks exist |
| Which images match a disk? | Exactly the last epoch: a second copy of the hook sees the next one, and a failed resume strands the image. Reusing the epoch of a failed resume: an unreported save would share its label | Each open takes a new epoch. Every epoch since the last confirmed one matches, because none of them wrote |
| Where is an announced start? | In memory: 3 to 9 of 12 simultaneous starts survived a restart | In the record. `start` repeats `prepare`, which covers an upgrade between the two. After an upgrade between `restore` and `prepare`, the label that `restore` wrote proves that call |
| A stop while the agent is down | Waiting: it delays a host's shutdown, and still loses the call. The run directory: a reboot empties it | A synced file beside the record |
| QEMU's open while the agent is down | | `open-timeout=10`. libvirt's own `<disk>` cannot set it, and relies on systemd's stored sockets |
| May another domain take over? | Same name only: it refuses per-instance names. Any domain: a clone discards its original's writes | If libvirt's configuration and status files no longer have the owner, and it is not saved |
| An unlabelled image on a disk from 0.1 | Trusting it: the guest may have been saved on another host | Refused until the operator reports the save. A managed save image proves its host |
| Package upgrades | Conffiles: a prompt for an edited file, and a second hook meanwhile | `postinst` copies both files |

`libvirt_model_test.cc` runs the hook and the agent through nine scenarios for both libvirt releases, with every fault and pair of
faults. It found one defect in the new rules: a failed power-on changed `unknown` to `off`, so a guest whose save and first
restore were both unreported could never resume. A failed start now returns to the state that it left.

Two refusals remain, both after a lost `stopped` whose reason `release` does not supply: a power-on after a restored guest that
never wrote, which looks like a failed restore, and the restore of an unlabelled image.

## Testing

libvirt reads hooks only from `/etc/libvirt` and clears their environment. The tests run an
unprivileged daemon in its own user, mount, PID and network namespaces. `docs/operations.md` was run
command by command in a `systemd-nspawn` container with Debian 12, the package and the system
libvirt daemon, with one host. Not run: AppArmor, KVM, libvirt's cgroup limits, and an NFS
repository. The ownership tests run only session daemons, so the hook's paths for the system daemon
are from `qemu_conf.c`.

## Recording a boot

A boot loader with a graphical terminal prints nothing on the serial port, so `--record` also fails a guest that goes idle under
16 MiB without a write. The wrong guess was that firmware does not write: loaded with `-bios`, Debian 13's OVMF wrote to the disk,
and the test stored a 3.4 MiB profile. It now gets a private flash device for its variables.

QEMU's `-runas` was not used, because a change of user clears the parent-death signal, and a killed command would leave its guest
running. The command changes the user before `exec`, and passes descriptors.
