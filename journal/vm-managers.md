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
