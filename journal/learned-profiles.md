# Learned profiles

## Problem

In 0.1 each host learned from its own last eight boots. After a patch, every host's first boot had no
profile, and no host knew which blocks to preload. There is no coordinator, and daemons only read the
repository.

## Where a profile lives

| Option | Outcome |
|---|---|
| In the repository | Only commands may write there. It remains the stored profile. |
| On the disks of the owner and its successors | Rejected by design: it needs its own replication, and a host needs a local copy anyway to boot with every node down. |
| Every host receives a sample of the recordings | Rejected by calculation: 32 recordings of 11 KB per version and host, and every host repeats the merge. |
| **The owner learns in memory; every agent saves the result and restores it** | Chosen. A profile is 11 to 20 KB with deltas and zstd, against 37 to 97 KB as plain indexes. |

Agents poll, because a node has no connection of its own to them. A poll has 44 bytes, so 1,000 hosts and
30 versions cost about 2,200 calls a second in the whole cluster. In a unit test of 6,000 boots in four
minutes, the owner takes 495 recordings and issues 8 revisions.

A revision that counts builds lets an aborted boot, which reaches a restarted owner first, tie with the
pilot's profile. It therefore counts recorded blocks.

The test of a lost owner found that a method call never marked a refusing node as failed, and had no
failover. Polls would also have kept an idle agent from reconnecting to restarted nodes before a storm.

## What a profile lists

`experiments/profile_learning` feeds boots of a workload's first image to the learner, and tests on 50
others. Precision is the share of listed blocks that a boot reads; recall is the share of its blocks that
are listed. Release 0.1 listed what two of the last eight boots read.

| Workload | Boots | 0.1: blocks, precision, recall | Boot blocks | Application blocks |
|---|--:|---|---|---|
| `recorded` | 2 | 6,151, 1.00, 0.86 | 9,130, 0.74, 0.95 | 0 |
| `recorded` | 500 | 8,240, 0.80, 0.92 | 11,100, 0.65, 1.00 | 0 |
| `campus` | 1 | 9,217, 0.91, 0.91 | 9,217, 0.91, 0.91 | 0 |
| `campus` | 32 | 8,913, 0.95, 0.91 | 9,301, 0.91, 0.92 | 3,582, 0.07, 0.025 |
| `campus` | 500 | 9,617, 0.89, 0.93 | 10,058, 0.86, 0.94 | 14,290, 0.02, 0.032 |
| `long-tail` | 500 | 8,312, 1.00, 0.90 | 8,294, 1.00, 0.90 | 3,253, 0.002, 0.001 |

Boot blocks are what most of the last 32 boots read, in the order of the most typical one, and then what one
in eight read, boot by boot, which keeps an application consecutive. The lower precision in `recorded` is
both applications; the prefetcher follows a branch only when a desktop enters it. Application blocks need about
one boot in a hundred. In `campus` their 893 MiB cover half of the reads that the boot blocks miss. In
`long-tail` they are coincidences. A build takes up to 39 ms of a loaded machine, at most every 30 s.

The rule of 0.1 fails on the first few boots: a pilot and an aborted boot give only the aborted one's blocks.
A boot without an application is also a prefix of a boot with one, so shortness alone proves nothing.

| Recording | Rule |
|---|---|
| Under 32 blocks, or over 64 MiB in extents that average 4 MiB | Ignored: a probe or a scan |
| Smaller and sequential | Counts only while there is no other boot, as for a test guest |
| Under half of the profile, and inside it | Ignored, unless 32 in a row are |
| Before two boots are alike, or eight are known | Extends the first boot if it starts like it, and is otherwise only counted |

Two cases stay ambiguous until another boot decides. A second boot that continues with a scan of files looks
like the first complete one. A first recording that is a large scan of files looks like a pilot.

## Inheritance

Non-zero blocks of `xfce`'s boots as the profile of `xfce-v2`, computed from the traces and layouts:

| Match | Login: precision, recall | With Firefox |
|---|---|---|
| Same index | 0.71, 0.70 | 0.52, 0.49 |
| Same fingerprint | 0.70, 0.64 | 0.51, 0.45 |
| **Fingerprint if it still exists, otherwise index** | 0.71, 0.70 | 0.52, 0.49 |

Fingerprints were expected to find moved files, and found none. The package manager writes new files beside
the old ones, whose blocks stay unchanged and unread. Of the 1,889 blocks that the login profile misses, 1,887
have new content. Blocks that were rewritten in place are worth keeping: 86% of them are read. The search
remains for images whose data moves in whole blocks, which only a unit test covers. It runs in idle array time
while boots use the indexes. A real profile needs a boot of the new version.

Release 0.2.0 matched by fingerprint nevertheless. That code was then deleted, and versions inherit by index.

## Recording a boot

`image profile --record` serves the version over NBD from its own process, so every block is verified and
`--no-copy` sources work. QEMU's `snapshot=on` would read a whole cluster for each partial write, and so add
blocks that the guest only writes. The overlay has 4 KiB subclusters instead.

A fixed idle time does not work under TCG. In every trace the kernel computes for 23 to 63 s between the boot
loader's last read and its own first. Time in which QEMU uses the CPU therefore counts one third towards the 30 s.

`-accel kvm -accel tcg` is not enough either. On the development machine KVM initializes, and then pauses the
guest with an internal error. The command watches QEMU's output and starts again with TCG. It has not been run on a
working KVM.

A failed boot is recognized by its message on the serial port, or by fewer than 1 MiB of reads. A kernel that
panics without a serial console only gets a warning that it never wrote to its disk, because a small guest may
never write.

With Debian's kernel, the next boot on a cold host prefetched 387 of the 391 recorded blocks with BIOS, and 388 of 392 with UEFI.
