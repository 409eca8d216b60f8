# Weekly patches

## Problem

In a trial, a patch with 1.9 GiB of new blocks added 4.8 GiB to the array, and a removal failed whenever one host was off.

## Sharing blocks

A data file must stay a raw disk that QEMU can boot, so the file system has to do the sharing. Only the last option was built.

| Option | Why not |
|---|---|
| Clone the blocks whose fingerprints equal the previous map's | The map does not show that the file is intact, and publishing the same bytes again must repair it. |
| Compare with the previous file, then clone each range | Its page cache can hide damage on the media. Every 256 KiB needs a clone call, which locks both files. |
| `FIDEDUPERANGE` after a full copy | It needs the full space and all writes first, and NFS lacks it. |
| Clone the whole file, read the clone, and replace what differs | Chosen. One clone call, no map, and it works for streams. It also reads the old bytes of changed blocks. |

The clone has no cached pages, so the comparison sees the stored bytes. A read error counts as a difference. At the end,
every run of zero blocks is punched, which covers the source's holes, where nothing is compared. Blocks that moved are not
shared. The unit is the 64 KiB block, so that an array read stays within few extents.

### Measurements

A source of 4,915 MiB of random bytes in tmpfs. A 16 GiB loop device with direct I/O on the virtual machine's shared disk,
Linux 7.3, four cores, and **a load average of 22 to 34 from other jobs** on the machine. The previous file was evicted from
the page cache. Each run is `image publish --staged`, with the space from `statvfs` after a sync, followed by `image remove`.
The three rows of a file system alternated.

| File system | Patch | Added, MiB | Time, s | Extents, thousands |
|---|---|---|---|--:|
| XFS | 1,947 MiB in runs of up to 4 MiB, `--no-clone` | 4,918 each | 5.1, 4.7, 4.4 | 13.4 |
| XFS | The same, cloned | 1,950 each | 6.9, 6.8, 7.9 | 15.8 |
| XFS | 246 MiB in single blocks, cloned | 249 each | 6.1, 6.2, 6.3 | 19.4 |
| Btrfs | 1,947 MiB in runs of up to 4 MiB, `--no-clone` | 4,940, 4,935, 4,934 | 4.6, 5.1, 4.8 | 17.7 |
| Btrfs | The same, cloned | 1,960, 1,958, 1,958 | 5.2, 5.9, 5.8 | 18.7 |
| Btrfs | 246 MiB in single blocks, cloned | 254 each | 4.7, 5.1, 5.1 | 23.3 |

Cloning was expected to be faster too. It took 1.06 to 1.47 times as long: it reads the whole image from the device, and
writes the changes as well. NFS and ZFS were not measured.

The first version overwrote the shared blocks, and on XFS the two patches added 2,007 and 489 MiB (one run each). XFS reserves
128 KiB for a copy-on-write. Punching the range before writing it gives the figures above.

## Removal while a host is off

That host may have a desktop that needs the version, so only its answer can permit the deletion. Daemons cannot write the
repository, so a command has to finish it.

| Option | Why not |
|---|---|
| The command waits | It must survive the night, and blocks the script that called it. |
| Keep the version retired, and store each host's confirmation | A desktop on the stopped host that names the version could not boot in the morning, at least under a 0.2 agent. |
| Store only the request, and let a timer repeat the whole procedure | Chosen. The proof that a version is unused does not change. |

All agents then had to answer in one run, so a site whose hosts were never all on could not remove a version.
[Confirmations now accumulate](bug-c16-pending-removal.md).

If the returning host uses the version, the request stays: its desktops usually just hold their last boot, until their next
power-on. `image remove` still exits 1, because scripts take 0 to mean that the version is gone.

A new record type would make 0.2's commands refuse the catalog after any timeout. The mark is therefore a trailing byte of the
restore record, which changes nothing for 0.2. Its `image list` and `image publish` were run on such a catalog.

## Pruning many versions

A prune collected garbage after each version, and each collection compared every file with every version. It now collects once, with a set of the referenced names, unless the
array is full. The writer also copied the catalog's whole state to validate each record, and each daemon's index searched all versions for each version. Both are gone; their gains
were not measured separately.

CPU seconds of `image prune --keep 1` on tmpfs without agents, in three alternating runs:

| Versions | 0.4.0 | Now |
|--:|---|---|
| 100 | 0.42, 0.32, 0.33 | 0.07, 0.07, 0.08 |
| 400 | 8.24, 7.93, 8.19 | 0.22, 0.22, 0.15 |
| 1,600 | Not run | 0.53, 0.56, 0.56 |

A host that dropped all packets cost 5 s for each version. A command now asks it once, so 8 versions take 5.2 s instead of 40 s. One query for all versions would also save
round trips, but all would have to be retired before any space is freed, which a full array's reserve cannot hold.
