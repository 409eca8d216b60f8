# Attaching desktops to libvirt

All results are from libvirt 9.0.0 and QEMU 7.2.22, with the Linux guest of the integration tests.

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

## Telling a power-on from a resume

`managedsave` runs the same hooks as a power-off, and a resume runs `restore` and then the same
`prepare` as a power-on. A hook must not call libvirt.

| Option | Problem |
|---|---|
| Reset on `release`, or on every `prepare` | Discards a suspended guest's writes |
| Look for libvirt's save file | Its path is private to libvirt, and `virsh save` writes anywhere |
| `restore` leaves a marker that `prepare` consumes | Chosen. A restore that fails in between leaves a stale marker, and the next user would get the previous user's disk. |

`release` removes the marker. A marker older than 60 s is ambiguous, so that start is refused once and
the marker is removed; nothing is discarded on a guess. The remaining gap is a power-on within 60 s
of a restore that failed without `release`: it keeps the writes.

## Testing

libvirt reads hooks only from `/etc/libvirt` and clears their environment. The tests run an
unprivileged daemon in its own user, mount, PID and network namespaces. `docs/operations.md` was run
command by command in a `systemd-nspawn` container with Debian 12, the package and the system
libvirt daemon, with one host. Not run: AppArmor, KVM, libvirt's cgroup limits, an NFS repository,
and the output for libvirt or QEMU 9.2 and later.
