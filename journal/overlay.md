# The overlay: a checksummed log

[Group commit](group-commit.md) has since replaced zero filling and most syncs of the overlay's own file.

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
That file system has no journal; with one, zero filling wins; see hit-path.md and
[The cost of a flush](#the-cost-of-a-flush).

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

## The cost of a flush

On separate machines, flushes averaged 2.5 ms, or over a second of the slowest boots.
`experiments/overlay_flushes` replays the 2,838 writes and 212 flushes of `gnome/boot-1` on a real agent
over NBD. The data directory was on ext4 with a journal or on XFS, each on a prewritten loop device with
direct I/O. The machine was a shared 32-core virtual machine at a load average of 40 to 90.

| Request | System calls besides the socket's, by `strace` | Thread hand-offs | Device |
|---|---|--:|---|
| Write | `poll` for a hangup, `pwritev` to the log, `pwritev` to the run directory; `statvfs` once per MiB | 0 | Nothing |
| Flush | `fdatasync`, `pwritev` of the header; none if nothing was written | 2 | The records, the previous header, and a cache flush |
| Flush after the file grew | The same | 2 | Also a journal commit and a second cache flush |

No call can go without losing a guarantee, and the second overlay file adds none. The avoidable cost was
the last row: 72 of the boot's 205 syncs, in spite of zero filling. The traces show why. A guest's journal
alternates between a transaction, of 8 KiB to 2.6 MiB, and a 4 KiB commit record. Zero filling stopped once a
commit exceeded 64 KiB, so a large transaction used up the zeroes, and its commit record grew the file again.
The first 16 syncs of each desktop had no zeroes at all.

A model of the file's size, averaged over all 12 traces (275 syncs):

| Zeroes | For commits up to | After syncs | Syncs that grow the file | MiB written |
|--:|--:|--:|--:|--:|
| None | | | 275 | 27.7 |
| 256 KiB (0.1.2) | 64 KiB | 16 | 83 | 37.2 |
| 256 KiB | 64 KiB | 2 | 72 | 37.8 |
| 256 KiB | 4 MiB | 16 | 62 | 36.7 |
| 512 KiB | 64 KiB | 16 | 61 | 40.4 |
| 512 KiB | 4 MiB | 2 | 35 | 40.8 |
| 1 MiB | 4 MiB | 2 | 22 | 44.6 |
| 2 MiB | 4 MiB | 2 | 14 | 49.5 |

The real agent, with variants alternating. Both new variants start after 4 syncs, so that two preempted
syncs on tmpfs do not trigger them. Times are a boot's total flush wait in ms: median (range) of five runs.

| | 256 KiB, as in 0.1.2 | **512 KiB** | 1 MiB |
|---|--:|--:|--:|
| Journal commits, one desktop | 72 | 33 to 35 | 23 to 24 |
| Cache flushes | 280 | 241 to 243 | 231 to 232 |
| MiB written | 32 to 34 | 35 to 36 | 37 to 39 |
| ext4, one desktop | 377 (329–504) | 300 (230–490) | 329 (311–644) |
| XFS, one desktop | 354 (307–418) | 310 (274–432) | 323 (243–331) |
| ext4, 12 desktops | 556 (495–1,504) | 416 (352–961) | 439 (388–888) |
| XFS, 12 desktops | 607 (590–1,062) | 501 (468–1,947) | 520 (453–1,468) |
| ext4, 12 desktops, beside a build | 1,999 (1,876–2,187) | 1,830 (1,585–2,538) | |
| XFS, 12 desktops, beside a build | 1,974 (1,862–2,171) | 1,583 (1,484–1,762) | |

512 KiB was faster than before in 26 of 30 pairs, and 1 MiB gained no more. The time of writes did not
change measurably. The cost is bandwidth: a client that only flushes after each 1 MiB write causes 30% more
bytes and saves no commit. Its flushes took as long as before, and its writes up to 29% longer (three runs on each file system).

These lost, in the model or in a prototype of the file accesses (three runs on each file system):

| Option | Result |
|---|---|
| Add zeroes early when the file has grown anyway | At most 3 commits fewer per boot |
| No header update | 200 of 700 device writes fewer, but no flush fewer and no measurable time. Truncation would go undetected |
| Start writeback after each 256 KiB with `sync_file_range` | Writes took 40% longer, and flushes were not consistently faster |

What remains is one `fdatasync` per flush, and 1.17 cache flushes for each, against a minimum of one.

## A saturated two-core host

One warm agent and the NBD replay of 13 desktops shared two cores of a busy virtual machine. Synthetic boots read 125 MiB
with 1 s of think time, and recorded ones had 4 s. The data directory was on a loop device in memory, whose
kernel threads were not pinned. Runs alternated. Times vary by a factor of two, so the agent's CPU is relative to the replay's.

`write-heavy` on ext4, medians of five runs. Each row adds to the one above.

| Change | I/O wait, s (range) | Agent CPU / replay CPU | Agent's context switches | Flush, ms | Kept |
|---|--:|--:|--:|--:|---|
| None | 1.76 (1.57–2.88) | 1.59 | 124,200 | 1.34 | |
| Cached reads on the loop | 2.54 (1.42–2.65) | 1.40 | 95,300 | 2.01 | Yes: their wait fell from 0.27 to 0.03 s |
| The watchdog ignores a preempted thread | 2.05 (1.83–2.61) | 1.40 | 94,300 | 1.80 | Yes |
| Appends up to 2 MiB on the loop | 1.86 (1.60–3.71) | 1.40 | 93,100 | 1.87 | No: the limit is 128 KiB again |
| The syncing thread sends the reply | 1.72 (1.66–2.91) | 1.38 | 93,300 | 1.54 | No: removed later |
| A short time slice for pool threads | 2.11 (2.03–2.54) | 1.40 | 92,900 | 2.06 | No |
| No header update and no acknowledged end | 1.91 (1.24–3.08) | 1.35 | 92,300 | 1.55 | No: 30% fewer disk writes, but lost records go undetected |

Only the first change's CPU time and context switches clearly exceed the noise. Without zero filling, an unsaturated `herd` wrote
10 to 18% fewer bytes, but with 18 to 33% more requests and slower flushes.

Release 0.2.0, then the first four changes before the two corrections below; medians of three runs:

| Workload | I/O wait, s | Both cores' CPU, s | Agent's context switches | Per guest flush, unchanged: writes, cache flushes, KiB |
|---|--:|--:|--:|--:|
| `write-heavy`, ext4 | 2.42, 2.12 | 8.1, 7.7 | 121,000, 85,800 | 3.2, 1.1, 218 |
| `write-heavy`, XFS | 2.27, 2.22 | 8.3, 7.8 | 116,300, 87,200 | 3.3, 1.1, 215 |
| `herd`, ext4, beside a build | 2.06, 2.07 | | 82,500, 68,000 | 3.3, 1.1, 189 |
| `recorded`, ext4, partly beside a build and tests | 3.82, 3.17 | | 233,600, 198,200 | 3.2, 1.1, 157 |

The goal was half the wait, which the overlay cannot give: its writes and syncs are about an eighth of the cores' busy time in
`write-heavy`, less than `sendmsg` alone.

Two guesses were wrong:

- `RWF_NOWAIT` was expected never to block, but with it the test of 400 reads from a hung disk stalled. The likely cause is its
  readahead, which waits for the device's queue. The read now runs under the watchdog.
- Running every completion on the pool thread aborted `desktop export`, whose task destroys the pool. Only commits do so now.

## Failures that shaped the format

- The header first had one copy, because a sector is written atomically. The property test failed a
  header write halfway, and an intact overlay was refused. The header and the desktop record now
  have two copies in one write. The guess that this suffices, because a prefix can tear only one,
  was wrong: see [Sequences of faults](#sequences-of-faults).
- A flag that fails every flush after a failed `fdatasync` does not survive a restart, and Linux
  marks the pages clean. The next flush, and every recovery, instead verify the uncommitted records
  and write them again.
- Records that follow a torn record are valid by themselves, and a new record of the same length
  would reconnect them to the log. Recovery and failed appends therefore truncate the file.
- Replacing the desktop record by rename needs free space, so a full disk would refuse the reset
  that frees it. The record is overwritten in place.

## Sequences of faults

"A prefix can tear only one copy" holds for one write. If it tears the second copy, the next write
has other bytes, and can tear the first. The overlay is then refused with all its records intact.

CI runs the property test with a random seed, and showed this as a 900 s timeout without a message,
because RapidCheck was still shrinking the counterexample. Without shrinking, that seed
(1054656621162447836) fails in its fourth case, and 10 of the seeds 1 to 600 fail. `scripts/test` now
sets `noshrink=1`, which changes only what follows a failure.

The desktop record had the same defect. Both now use `MirroredValue`: before a new value, it
overwrites both copies with the intact one, and the caller syncs. That write does not change the
intact copy, so it may fail any number of times. An overlay does this only after a failed commit and
in recovery; a record update always does, which costs a boot or reset one more sync. The seeds 1 to
3,000 then passed.

A review of other sequences found five defects. Each has a test that failed before its fix.

| Sequence | Result | Fix |
|---|---|---|
| An append fails and is truncated. The next one ends on a page boundary where one of its records started, and zero filling covers that record. A sync fails, the next flush succeeds, and power is lost | The flush wrote the records again but not the zeroes, so replay applied the failed write over the flushed one | The truncation is committed before the next append, as in recovery. It costs one sync per failed append |
| A boot stores its record, but the sync fails | The agent told `image remove` that the version was unused, and a restart made the desktop use it | The agent restores the record first, or reports a use |
| A delete removes the record, but the directory sync fails | Every open failed, and `desktop create` succeeded without storing anything | The record counts as not durable, and an update creates a missing file |
| A create's directory sync fails, the agent restarts, the create is repeated, and power is lost | The acknowledged desktop was missing | Restoring a record includes a directory sync |
| The first version of the `MirroredValue` change, which was never released | A new record had one copy | It has two again |

The first was shown only on the simulated disk. A real file system would have to reuse the truncated
block and expose its old content.

Two options were rejected. A plain `fdatasync` after the truncation could consume a writeback error
that a concurrent flush must see. One directory sync at startup repairs the fourth sequence, but not
a record that is created again after a failed delete.

One suspicion was wrong: a reset that reports failure after storing its record loses no later write,
because the next open restores the record first.

Random faults were less effective than reading the code:

- `fault_sequence_test.cc` fails up to 30% of all calls, also in compaction and recovery. It detects
  the torn headers at seed 105, but passed 20,000 seeds with the table's first defect present.
- A similar model of desktop commands passed 20,000 seeds after the fixes. It was not kept, because
  100 seeds missed deliberately inserted defects that the deterministic tests detect in 2 ms.

## Two ways back in time

Both were found with a real slow or failing disk, and `test_local_disk.py` reproduces them on ext4.

**A closed socket still delivers its buffered bytes.** While the disk was slow, the tail of a killed
client's write waited in the socket, and was appended after its successor's FUA write.

| Option | Verdict |
|---|---|
| Stop at the hangup event | The event can be dispatched after the successor's request |
| Drain closed connections before serving a new one | The successor may have connected before the close, and buffered writes can wait behind reads of a hung array |
| Check only while an export has two connections | The successor can write and leave before the buffered write is read |
| **`poll` the socket before each modification** | Chosen. The overlay's queue is FIFO, so a write that passed the check precedes everything sent after the close |

A new connection also waits for the writes that are already queued, so that its reads are stable.
vhost-user was not affected, because it serves one connection at a time.

**A failed writeback looks like power loss.** Linux marks the pages clean and may evict them. Over a
zero-filled tail, the file is then identical to one in which the write was never made.

| Option | Verdict |
|---|---|
| Sync before replay, and rely on the error that Linux reports to a new descriptor | The error is gone once any process has seen it or the inode is evicted |
| Refuse if a valid record follows the invalid one in the same boot of the host | Misses the loss of the last write |
| Store the log's end in the header at each write | The failure that loses the record loses the header too |
| A shared mapping in the run directory | No system call, but `SIGBUS` if that directory is on a failing disk |
| **A `pwrite` of the log's end to the run directory** | Chosen. It has exactly the lifetime of the page cache |

A test that imitates power loss without a reboot must therefore empty the run directory too.
