# VM managers

[Image files](image-files.md) ran only under plain libvirt. This entry covers OpenStack Nova, Proxmox VE and iSCSI, and ends with the evidence for each requirement of image files.

## Nova touches its base

Nova calls `utime` on the base at every spawn and tolerates only `EACCES`. Its image cache manager does the same and tolerates nothing. On an `ro` mount the kernel answers `EROFS` before any server sees the call.

| Option | Verdict |
|---|---|
| A qcow2 stub in `_base` that names the image file | Nova's safety check refuses a base with a backing file |
| A subclass of Nova's driver, which links on demand | It needs no command on each host, but must be installed inside `nova.virt`, and override private methods of each release |
| Answer `EACCES` | It needs an `rw` mount too, and would still fail the cache manager's pass |
| **An `rw` mount whose agent ignores timestamps and refuses every other change** | Chosen. Nova is unmodified |

The agent must refuse `O_RDONLY | O_TRUNC` too. Timestamps stay fixed, because `image publish` compares those of an overlay and its parent.
So Nova sees an unused link as old, and the guide turns off its removal. Storing the timestamp would only have delayed that by a day.

`ln -s` would do for the link, but the version would be unpinned until its first instance. `image link` pins it, and refuses to retarget a link.

## Proxmox VE

The plugin was checked against `libpve-storage-perl` 8.3.9 (API 11) and 9.1.26 (API 17), and `qemu-server` 9.2.26.

| Option | Verdict |
|---|---|
| List every version as a base volume | A volume needs an owning VM, and Proxmox VE opens each listed volume, which would pin all versions |
| Publish in `create_base`, so that "Convert to template" suffices | It runs under the storage's lock, and needs write access to the repository on every node |
| Overlays that name the mount directly | Proxmox VE finds a base's clones by the backing name `../VMID/base-…`, so it would free a base that is in use |
| **A directory storage whose `alloc_image` creates a link** | Chosen. Clones, snapshots and that check are inherited |

From the source: a migration refuses a linked clone on local storage, so the guide uses a shared directory. An import allocates under the original name and then writes, so the plugin refuses a size other than 0.

`test_proxmox.py` passed under the real `PVE::Storage` of both releases, with their `libpve-common-perl`, in taint mode, on Debian 12 and its QEMU.
`PVE::Cluster` and six modules that the tests never call were stubs. So `pvesm`, `qm`, the cluster lock, migration and the package's trigger have not run.

## iSCSI

tgt needed no change. The first BIOS guest failed with iPXE's error `1d852039`, and booted once its disk had grown from 5 to 8 MiB, which is one cylinder.
The test's guests also check that their write fails.

## Evacuation during a storm

Three hosts share four cores of a busy machine. Two replay a cold storm of 120 desktops while the third is drained, migrates four emulated Linux guests at once, and stops both daemons.
Two of those guests were started just before. Each then verified its disk, and the storm had no wrong byte or failed request. One run each:

| Storm's window | Whole migration, s | Pause, ms | Storm's longest request, ms |
|---|--:|--:|--:|
| 90 s | 1.3 | 58, 120, 126, 173 | 220 |
| 40 s | 1.8 to 1.9 | 53, 96, 111, 127 | 472 |

## Requirements and evidence

"Sites" are the system test's Debian 12 and 13 machines, with their own kernels, the package, systemd and enforcing AppArmor. Only those with NFS 4.2 ran. Every guest was emulated.

| Requirement | Evidence | Miss |
|---|---|---|
| 1. Immutable files, no `current`, `SEEK_HOLE`, the socket's permissions | `test_image_files.py`; user `nobody` is refused in the sites | |
| 1. Each QEMU has a boot record, and teaches the plan | `test_each_guest_has_a_boot_record…`, `test_boot_teaches_the_plan…` | Of buffered QEMUs, only one per version, host and 10 minutes teaches it |
| 2. Thousands of kills under direct and buffered reads | `TEST_KILL_COUNT=4000` passed again with the `rw` mount and the new holder, on Linux 7.3 | Debian 12's kernel had 3 kills of the agent per run, and Debian 13's 18 |
| 2. Packaged units | In both sites, readers survive kills, restarts and stops of either service, and `dpkg --install` | The upgrade installs the same build again, since no release has the mount |
| 2. `cluster up`; misses block no hit | `test_image_file_survival.py` | |
| 3. Pins, a prune's report, refusal after a confirmed removal, explicit backing store | `test_image_files.py`, `test_image_pin.py`; `test_libvirt_clones.py` migrates onto another version's overlay | Nova and Proxmox VE write no backing store, and rely on a link that never changes |
| 4. `cache=none` within the CPU time of 0.4.0's NBD | 1.07, 0.96 and 0.94 of it, in alternated runs on a busy machine | The median meets it, and one run does not |
| 4. Buffered within half | 0.51, 0.40 and 0.45 | The same |
| 4. `--memory`; the benchmark with QEMU's block layer | [Cache modes](../docs/image-files.md#cache-modes); `--frontend file` and `file-direct` | |
| 5. Persistent desktop, save, snapshot, `blockcopy` and publishing a clone | `test_clones.py` runs the guide's commands in both sites; `test_libvirt_clones.py` uses a Linux guest | |
| 5. Evacuation during a storm | `test_evacuation.py`, above; in both sites, one guest migrates during a storm of 24 desktops | The run with Linux guests has no AppArmor |
| 5. Nova | In both sites, Debian's driver spawns an instance on a link, and power-cycles it after two prunes and its cache manager's passes | The database is a mock. Glance, the other services and Nova's migration have not run |
| 5. tgt and iPXE | In both sites, BIOS and UEFI guests boot after a prune and a kill of the agent, and their write fails | No physical PC, and no operating system's own initiator |
| 6. Proxmox VE plugin | It is in the package. A Linux guest boots on its linked clone, under Proxmox's storage modules | **It has not run on Proxmox VE**, and no automatic run has those modules |
| The guarantees that move to the manager | [The guide's table](../docs/image-files.md#what-qemu-and-the-manager-take-over) | |
