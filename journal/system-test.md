# System test

Until 0.3, the manual had been run only in a container, without AppArmor or an NFS server.
The `system` stage boots Debian's own kernels under TCG. KVM was not available.

## Design

| Question | Choice |
|---|---|
| Commands | They are read from `docs/operations.md`, so the manual and the test cannot diverge |
| Nested guest | A boot sector or an EFI application. OVMF alone takes about 45 s under nested TCG, so Linux was not tried |
| The pilot's boot set | It is asserted only for the BIOS guest. In one of four runs, OVMF read nothing for 45 s, which ends a boot without a profile |
| The removal timer | The test advances the clocks by 20 minutes. A drop-in with a short period would not test the packaged schedule |
| Part of `scripts/test all` | No. It takes about as long as all other stages together, and its twelve emulated machines would compete with them for cores while the product's timeouts run in real time |

## Findings

- **No SATA guest started on Debian 12.** libvirt opens a `<shareable/>` disk with `O_DIRECT` unless it has a cache mode, and Linux 6.1's
  tmpfs refuses that for the placeholder in `/run`. The integration tests keep the run directory on a disk. The placeholder now has `cache='writeback'`.
- **`manage-gids=y`** denied the daemons while the mode bits, which `diagnose` compared, allowed them. It now opens the catalog as their user.
- **Mixed NFS versions.** The first layout had a writer on version 4.2 and a reader on version 3. Linux 6.12's server gives the writer a write
  delegation for each new file, and the reader's first access to four such files took 5.1 to 5.3 s each. That exceeded the 5 s timeouts of `status` and of the sector size
  check in `desktop config`; guests booted. Linux 6.1 did not show it. A longer timeout would also slow `status` for every host that is off, so the manual advises one version,
  and each version has its own site in the test.
- **A Debian 13 machine panicked once**, with a double fault in the kernel's slab allocator during a `recvfrom`. Its `EFLAGS` was `43cab302` and its `RAX` ended in `43cab000`, a state that no processor can have.
  The suspect is QEMU 7.2's emulation of `cmpxchg16b`, which that allocator uses, so the machines boot with `clearcpuid=cx16`. That cause is not proven.
- **AppArmor** needed no rule for the desktop sockets with either Debian kernel, with libvirtd and QEMU both in enforce mode.

## Measurements

Two nodes on Debian 12, one on each NFS version, loaded a 64 MiB image once for each `rsize`. READ calls are from `/proc/self/mountstats`.

| `rsize` | Reads that the nodes counted | READ calls |
|--:|--:|--:|
| 65,536 | 1,027 | 1,031 |
| 32,768 | 1,027 | 2,059 |

On an XFS export, a 32 MiB version with 4 MiB of changes added 4 MiB through NFS 4.2 and 32 MiB through NFS 3, each within 1 MiB.
