# A FUSE front end: measurements

From an independent review by a model. The prototype is in [experiments/file_front_end](../experiments/file_front_end/README.md).

## Verdict

**Build it for features, not for speed.**

- Saves, snapshots, transient disks and live migration work with unmodified libvirt.
- Proxmox, Nova, oVirt and OpenNebula default to `cache=none`. The backing file inherits `O_DIRECT`, so **every read reaches the server**, at about NBD's cost.
- With a buffered backing file and `aio=io_uring`, a hit costs the same as on a local file, and a boot uses 40 to 65% of NBD's CPU time. vhost-user is still 1.3 to 2.2 times faster on busy cores.
- Correctness moves to the overlay's backing path: a migration onto the wrong version succeeded, and returned wrong bytes.

## Method

`gnome/boot-1` (13,448 reads, 2,838 writes, 212 flushes) is replayed at depth 1 into a virtio queue. One `qemu-storage-daemon` 7.2 per desktop serves that queue, except for bootcache's vhost-user. Every path therefore includes the guest's one hop. A warm-up pass verifies every byte.

Cells are the median (range) of three alternated runs, or five where marked. The host is a shared virtual machine with Linux 7.3; compare within a column. Debian's 6.1 and 6.12 kernels ran under TCG, for behavior only. The prototype has no map or cache lookups, which favors FUSE.

**Not measured:** KVM, enforcing AppArmor, real managers, and FUSE over io_uring, which the host had disabled system-wide and both Debian kernels predate.

## 1. Speed

Overlays are on tmpfs. One boot has 4 cores; 13 and 40 boots have 2. Waits are per boot. CPU covers all processes.

| Path | µs per read, polling client | Sleeping client (5 runs) | 13 boots: wait, s | 13 boots: CPU s/GiB |
|---|--:|--:|--:|--:|
| Local raw file, reads only, io_uring | 11 (10-11) | 34 (31-41) | 2.0 (1.8-2.2) | 0.71 (0.70-0.79) |
| qcow2 on that file | 12 (12-12) | 36 (34-39) | 3.3 (2.8-3.3) | 1.15 (0.99-1.19) |
| **FUSE, writeback, io_uring** | 12 (12-13) | 37 (33-75) | 2.8 (2.8-3.2) | 1.07 (1.04-1.14) |
| FUSE, writeback, threads (libvirt's default) | 33 (33-34) | 58 (51-125) | 4.8 (4.4-4.9) | 1.69 (1.54-1.71) |
| **FUSE, none, io_uring** | 45 (44-45) | 87 (63-166) | 6.4 (6.3-6.7) | 2.17 (2.11-2.28) |
| FUSE, none, native | 43 (41-44) | 81 (67-158) | 6.3 (6.3-6.4) | 2.13 (2.11-2.16) |
| FUSE, none, threads | 54 (54-55) | 104 (83-237) | 7.5 (7.4-7.6) | 2.54 (2.48-2.57) |
| Passthrough to tmpfs, none, io_uring | 18 (18-18) | 43 (37-66) | 3.9 (3.4-4.2) | 1.34 (1.24-1.46) |
| FUSE through a relay, none, io_uring | | 180 (120-337) | 8.5 (8.3-9.4) | 2.86 (2.80-3.16) |
| qcow2 on bootcache's NBD | | 98 (73-223) | 7.2 (6.6-7.8) | 2.54 (2.33-2.72) |
| **bootcache NBD** | 46 (45-46) | 107 (72-434) | 7.6 (7.1-7.8) | 2.69 (2.48-2.75) |
| **bootcache vhost-user** | 12 (11-13) | 32 (27-64) | 1.8 (1.8-1.8) | 0.64 (0.63-0.65) |

| Path | 40 boots: wait, s | 40 boots: CPU s/GiB | 13 boots with 9 s of think time: wait, s |
|---|--:|--:|--:|
| FUSE, writeback, io_uring | 14.0 (12.8-14.2) | 1.55 (1.44-1.60) | 2.0 (1.7-2.2) |
| FUSE, writeback, threads | 20.7 (20.3-22.6) | 2.32 (2.23-2.45) | 2.8 (2.4-3.1) |
| FUSE, none, io_uring | 23.0 (20.7-25.1) | 2.52 (2.27-2.72) | 3.3 (2.7-3.5) |
| NBD | 30.0 (27.6-30.0) | 3.30 (3.11-3.32) | 3.3 (3.1-5.4) |
| vhost-user | 6.4 (6.1-6.4) | 0.70 (0.68-0.73) | 1.6 (1.4-2.2) |

The polling column is from a quiet period; under outside load, multi-hop paths took about three times as long. QEMU 10 behaved alike, in noisier series.

**A KVM guest** should resemble the polling column while halt polling has spare cores, plus exit and interrupt costs on every path. The replay reuses its buffer, which favors vhost-user.

A buffered io_uring hit is inline on 6.1 and 6.12 too: 0.1 context switches, against at least 2.1 with threads or `O_DIRECT`.

| Avoiding `O_DIRECT` | Result |
|---|---|
| The server refuses it | QEMU does not start |
| `backing.cache.direct=off` | Works with plain QEMU |
| A `json:` backing name | Works with plain QEMU, except with `aio=native`; libvirt overrides it |
| A loop device on the file | No server request, but 2.1 switches |
| Passthrough (6.12, not 6.1) | Inline, but needs the complete version on tmpfs |

**Writes**, on ext4 without a journal. The boot writes 24 MB, of which 14 MB are distinct.

| Overlay | Allocated MB | Syncs per flush | Write µs | Flush µs |
|---|--:|--:|--:|--:|
| qcow2, 64 KiB clusters | 20.1 | 1.45 | 65 (61-89) | 1,032 (953-1,776) |
| The same, `O_DIRECT` | 20.1 | | 172 (156-240) | 516 (451-674) |
| `extended_l2`, 128 KiB | 15.5 | 2.02 | 58 (57-76) | 1,296 (1,262-1,934) |
| The same, `O_DIRECT` | 15.5 | | 255 (221-412) | 1,246 (927-1,795) |
| bootcache vhost-user | | 1.95 | 41 (36-89) | 854 (696-1,998) |

Amplification is small. Writes touch 121 blocks that the boot never reads, so profiles must include copy-on-write reads.

## 2. Misses, prefetch and memory

The boot's reads through `pread`, with an empty page cache and the data in the server's memory (five runs):

| Mode | Server requests | Distinct blocks | µs per read |
|---|--:|--:|--:|
| Default readahead | 8,793 | 9,636 | 49 (43-50) |
| `max_readahead=0` | 118,991 | 9,051 | 196 (192-247) |
| `O_DIRECT` | 13,450 | 9,051 | 37 (33-43) |
| After `NOTIFY_STORE` | 0 | 0 | 11 (11-13) |
| After `POSIX_FADV_WILLNEED` | 0 | 0 | 9 (9-13) |

- **Keep readahead on.** It adds 6% of blocks; without it, every 4 KiB page is a round trip.
- **`NOTIFY_STORE` costs 52 (45-61) µs of CPU per 64 KiB.** No kernel used large folios. `WILLNEED` submitted the whole boot in 0.33 (0.30-0.35) s.
- **`NOTIFY_STORE` deadlocks.** It waits uninterruptibly for pages that pending reads have locked. Sent from request threads, it hung with one or two threads. Sent from its own thread, it left a killed server unable to exit.
- **Profiles.** Requests carry the reader's thread ID and the opener's handle. A handle opened with `FOPEN_DIRECT_IO` reported every read while other handles kept hitting, so leaders and sampled boots can stay visible. `mincore` takes 25 ms per 40 GiB, but shows residency, not use.
- **Memory.** The page cache duplicates the agent's copy, and is per file: boots of `xfce` and `xfce-v2` need 777 MiB instead of 523 (calculated). A miss is charged to the first reader's cgroup, and a store to the server's.
- **Pressure.** Reclaim evicted everything, and rereads were correct. `mlock` prevented that. Without an open descriptor, inode reclaim drops the file's whole cache.

## 3. Survival

A parent holds `/dev/fuse`, and restarts a stateless worker. Four readers verify their bytes during 20 kills:

| Recovery | Linux 6.1 | Linux 6.12 and 7.3 |
|---|---|---|
| Only holding the descriptor | Reads hang | Reads hang |
| A cloned descriptor | Direct reads fail | Direct reads fail |
| `FUSE_NOTIFY_RESEND` | `EINVAL`; reads hang | Recovers; one direct `EIO` in 4 runs |
| **Request slots** | Recovers; no errors in 3 runs | Recovers; one direct `EIO` in 4 runs |

With **request slots**, `read()` puts each request directly into shared memory that outlives the worker. The next worker answers every occupied slot; the kernel rejects duplicates.

Killing the worker every 20 ms under QEMU reproduces that `EIO` (7.3, totals of three runs):

| Backing file, recovery | Kills | Failed reads |
|---|--:|--:|
| Buffered, slots | 970 | 0 |
| Direct, slots | 1,527 | **16** |
| Direct, resend | 1,346 | **18** |
| Direct, either, reply pages faulted in first | 3,047 | 0 |
| The same with `FOPEN_DIRECT_IO` and slots | 1,913 | 0 |

A kill during a page fault in the reply evidently fails the request, so **reply buffers must be resident**. No kill produced zeroes or wrong bytes.

- Buffered hits continue while the worker is down. Misses and `open()` wait.
- Once the descriptor's last holder exits, misses fail with `ENOTCONN`.
- libfuse 3.14 answers `EIO` after a restart, unless the original `INIT` is injected through `fuse_session_process_buf`.
- With the kernel's default `max_background` of 12, 16 slow misses blocked QEMU's overlay reads; 1,024 did not. With `aio=threads`, 4 of 18 trials stalled regardless, for up to 16 miss times (cause unknown).
- With direct reads and `aio=threads` or `native`, a killed QEMU cannot exit until its misses complete.

## 4. Native features

libvirt 9, a 256 MiB TCG guest that checks its disk against its memory, and two instances with separate mounts:

| Operation | Result |
|---|---|
| Managed save; restore (6 runs) | 1.4-2.3 s; 0.5-0.8 s |
| Snapshot; revert (6 runs) | 0.3-1.0 s; 1.7-2.5 s |
| `<transient/>` | Works on an overlay; fails on the mounted file itself |
| `--copy-storage-inc` (8 runs) | **Pause 32 (27-49) ms**, 0.7-1.1 s in all, 17 MB overlay |
| No overlay at the destination | Refused |
| The destination's overlay names another version | **Succeeds; 101 of 101 reads wrong** |
| The same, with `<backingStore>` in the XML | Correct bytes |

QEMU's user needs `allow_other` and read permission, because `chown` fails with `EROFS`; libvirt still starts the guest. QEMU's locks need no server code. `virt-aa-helper` generated a read rule, and its own profile permits `*.raw`. Without `FUSE_LSEEK`, `qemu-img map` reports 40 GiB of data instead of 565 MiB.

From the managers' sources:

| Manager | Default cache mode | Needs |
|---|---|---|
| Proxmox | none, io_uring | A symbolic link or storage plugin: clones name `../VMID/base-…` |
| Nova | none | A link in `_base`, and a mount that accepts `utime`: it tolerates only `EACCES` |
| oVirt | none, threads | Does not fit: it hard-links templates |
| OpenNebula | none | A link in its datastore; raw bases work |
| Ravada | Unset; added disks unsafe | A link; it detects raw bases |
| IsardVDI | unsafe, according to its configuration notes | A qcow2 stub: it rebases with `-F qcow2` |

## Recommended design

1. **Add a third front end**, and keep vhost-user for speed. For libvirt alone, first try qcow2 on a read-only NBD export: it is about as fast and needs no mount, but its native features are untested here.
2. **Serve raw `/dev/fuse` in the agent,** with request slots, resident reply buffers, stable node IDs and a large `max_background`. Keep the descriptor and slots in systemd's descriptor store (untested), and preserve it across stops. A separate relay adds 30% CPU to direct reads, and could never be upgraded.
3. **Start with `FOPEN_DIRECT_IO` on every handle.** The cache, prefetcher, profiles and memory limit then see what they see today. Thirteen boots waited 6.8 (6.8-6.9) s with io_uring and 8.2 (8.1-8.2) s with threads, against NBD's 8.0 (7.7-8.1) s. Later, offer the page cache to buffered opens, filled with `WILLNEED`. Skip `NOTIFY_STORE` and passthrough.
4. **Name files `IMAGE/VERSION-DIGEST.raw`, and never expose `current` as a path.** `qemu-img` stores a symbolic link unresolved, so a publish would corrupt overlays. A command resolves the version, creates the overlay, and emits `<backingStore>`. Managers' links must never be retargeted.
5. **Pin versions explicitly.** Open handles protect only running guests. That command records a pin, and the first `open()` of a version pins it for the host. Only a release, or a scan of the configured overlay directories, removes a pin. A pruned version then fails at `open()`, never with wrong bytes.

Resets, write limits and overlay checksums would no longer be bootcache's. A lost mount breaks every guest on the host.
