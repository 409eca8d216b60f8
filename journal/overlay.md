# The overlay: a checksummed log

## Problem

An acknowledged write must survive `SIGKILL`, and a flushed one power loss. After power loss a
sector may not read as zeroes or as another sector. A damaged overlay must be refused, because QEMU
reconnects without checking content. All of this must be cheap: the recorded boot `gnome/boot-2` has
4,680 writes (2,331 to new ranges, 2,159 overwrites, 190 mixed) and 742 flushes. 730 of the flushes
follow a write to a new range, so nearly every flush must make metadata durable too. None of its
reads touches a range that it wrote.

## Layouts

| Layout | Calls per write | Syncs per flush | Verdict |
|---|--:|--:|---|
| Sparse file and a sector bitmap | 2 | 2 | The bitmap can reach the disk before the data, and the sector then reads as zeroes. Delaying the bitmap until the flush loses writes to `SIGKILL`. Its data writes alone were measured, and were the slowest variant. |
| Slots overwritten in place, and a journal | 1 to 2 | 1 | Not built. An overwrite in place invalidates the data's checksum, so damage cannot be told from a torn write. |
| Log, compacted into a second file | 1 | 1 | Not built. It needs space for all live data again, and pauses writes for as long as the copy takes. |
| **Log, compacted from its oldest end by punching holes** | 1 | 1 | Chosen. Data and metadata are one record, and a compaction step is 8 MiB. |

A log cannot tell a truncated file from a torn tail by itself. After each sync, one unsynced write
therefore stores the committed end in the header.

## Measurements

`overlay_writes traces/gnome/boot-1.csv.zst` (in `experiments/`) replays 2,838 writes and 212
flushes on each of 40 overlays, on ext4 on a virtual disk. The 32-core machine was shared, with a
load average between 24 and 107, so only large differences mean anything. Variants alternated, in
two series of three rounds. The second series was confined to 8 cores. Each row changes one thing.

| Variant | CPU ms per boot, series 1 | Series 2 | Wall seconds, series 2 |
|---|---|---|---|
| Log, every call on a pool thread | 256, 273, 308 | 148, 232, 216 | 6.3, 5.7, 6.3 |
| Writes on the event loop | 162, 97, 123 | 88, 90, 92 | 2.9, 2.6, 2.4 |
| **Writes on the event loop, with a watchdog** | | 104, 104, 109 | 3.6, 3.4, 3.4 |
| No header update | 256, 269, 273 | 148, 178, 193 | 5.3, 4.7, 5.3 |
| `fallocate` 1 MiB ahead | 221, 288, 255 | 177, 158, 192 | 5.8, 3.9, 5.3 |
| Zeroes written 1 MiB ahead | 332, 303, 319 | 170, 172, 186 | 6.5, 4.7, 5.0 |
| Sparse file, no metadata at all | 431, 832, 905 | 233, 339, 242 | 7.9, 11.2, 6.6 |

**Preallocation** was expected to halve the cost of a flush. `fallocate` used less CPU in four
rounds of six and zero filling in two. Both cost up to 1 MiB per desktop, so neither was used at first.
That file system has no journal; with one, zero filling wins, and hit-path.md adopts it.

**The header update** costs up to a
quarter of the CPU in one round and about 8% on average. It stays, because it detects truncation.

**The hand-off to a pool thread** cost about as much as all the I/O. The first version offloaded
every write, because a buffered write can block on dirty page throttling or the file system's
journal, and would then stall the other desktops of its loop. Now appends of up to 128 KiB run on
the loop. If a watchdog sees one call in progress twice, 2 ms apart, a substitute thread runs the
loop until the call returns, and writes use the pool for the next 100 ms. Flushes to a disk use the
pool.

In the whole agent (one warm host, 20 desktops replaying recorded boots over NBD without think time,
both builds at the same time on 4 cores each, three rounds):

| | CPU seconds per GiB read | Mean write latency, ms |
|---|---|---|
| Pool thread | 1.31, 1.22, 1.31 | 0.97, 1.0, 1.2 |
| Event loop with a watchdog | 1.16, 1.17, 1.25 | 0.69, 0.80, 0.79 |

The cost is a short delay when a stall begins. With one loop thread and one desktop's `pwritev`
delayed by 300 ms, another desktop's read took 4.4 ms (median; 7.1 ms at most in 27 stalls) instead
of 0.2 ms.

Other figures from the same machine, single runs unless a range is given:

| | |
|---|---|
| Create, first open, reset of 200 desktops at once | 0.17 to 0.20 s, 0.18 to 0.25 s, 0.04 to 0.05 s |
| 1 GiB of random 4 KiB writes over 40 GiB | 1,032 MiB of disk, and 7 MiB more RSS (28 bytes per extent) |
| Restart and recovery of that overlay | 3.0 s |
| 1 GiB of random overwrites of 64 MiB | 160 MiB of disk |

## Failures that shaped the format

- The header first had one copy, because a sector is written atomically. The property test failed a
  header write halfway, and an intact overlay was refused. The header and the desktop record now
  have two copies in one write, of which a prefix can tear only one.
- A flag that fails every flush after a failed `fdatasync` does not survive a restart, and Linux
  marks the pages clean. The next flush, and every recovery, instead verify the uncommitted records
  and write them again.
- Records that follow a torn record are valid by themselves, and a new record of the same length
  would reconnect them to the log. Recovery and failed appends therefore truncate the file.
- Replacing the desktop record by rename needs free space, so a full disk would refuse the reset
  that frees it. The record is overwritten in place.
