# Committing a host's flushes together

## Problem

In 0.4.0, a flush synced its desktop's file twice: once for the records, and once for the header that tells later damage from a
torn write ([D13](bug-d13-damage-reads-as-image.md)). A file that had grown also needed a commit of the file system's journal. A recorded boot flushes 71 to 742 times and waits for each.
On a disk whose cache flush takes 3 ms, 40 boots on one warm host took over 30 s, of which 10 s are think time.

## Method

One warm agent, its node and an NBD replay of 40 recorded boots within 10 s shared four cores. The data directory was ext4 on a loop device,
whose single-threaded FUSE back end sleeps in each flush for 3 ms plus the unflushed bytes at 450 MB/s. The guests write 1,140 MiB and flush 10,400 times.
p99 is the slowest boot, one with 742 flushes. The machine was shared, at a load average of 25 to 80. Without any flush delay the same storm took 15.1 s there, against 12.4 s when the machine was quiet.

## Designs

Single runs. The batched syncs are `experiments/batched_syncs`, preloaded into 0.4.0.

| Design | p99, s | That boot's flush wait, s | Device flushes | MiB written |
|---|--:|--:|--:|--:|
| Batched syncs of the existing files, with `syncfs` | 53.9 | 41.2 | 12,996 | 1,934 |
| Batched writeback, then one `fdatasync` for all files | 30.1 | 17.8 | 6,585 | 1,663 |
| **One prewritten journal per host** | 21.6 | 8.0 | 3,552 | 1,903 |

Batching the existing files keeps two rounds per flush, and nearly every round has a file that has grown. It also relies on one file's `fdatasync` making
another's sectors durable, which Linux does not promise. `syncfs` is documented, but commits the file system's journal in every round.

The journal is only a second copy. Overlays keep their records, reads, compaction and space rules, and whatever goes wrong with the journal, a flush falls back to the old commit.
One log that *replaces* the overlays was not built: its compaction, space and damage would be shared by all desktops.

### One sync that keeps D13

D13's entry says that one sync cannot suffice. That holds for a log whose tail may contain anything. If every sector has its own checksum and is valid before the write,
power loss leaves old and new sectors, and an invalid one is damage. An entry with an old sector was never acknowledged; one with only new and damaged sectors may have been, so its desktop is refused.
The framing costs 6.7%. Writing each entry twice would have cost 100%.

- An entry has at least 10 sectors, so that damage to 4 KiB leaves one that names its overlay. Only longer damage refuses the neighbors too.
- Its last sector has no payload, because a failed write can tear that sector and no other.
- Each process makes a new journal. Reusing one would need every overlay recovered first, and a power-on must not wait for an overlay that it discards.
- The records are read back from the page cache and verified. Otherwise a failed writeback would be journaled as data.
- A flushed record's own page can now fail its writeback after the flush. Reads, commits and recovery restore it from the journal.

### Each change by itself

| Change | p99, s | Flush wait, s | Kept |
|---|--:|--:|---|
| First version: 128 MiB, entries up to 2 MiB | 23.3, 23.6, 24.5 | 10.8 in the last | |
| The writer waits 300 µs before the next group | 22.5 | | Yes, as a sixth of the last write's time, if that took 1 ms |
| No such wait; a twelfth; a third (256 MiB) | 23.8; 21.5; 21.7 | 9.7; 7.6; 8.3 | |
| Entries up to 512 KiB; 1 MiB; 4 MiB | 22.5; 23.2; 23.1 | ; 9.6; 8.6 | Within the noise at 3 ms; see the result |
| 256 MiB; 512 MiB, formatted during the storm | 25.3; 24.7 | 11.2; | No |
| Link a new overlay at its creation | | | Yes: commits before the link fell from about 110 to 25 |
| Start each overlay's writeback every 512 KiB | 21.6, against 21.5 | 8.0, against 7.8 | Yes: p50 fell from 16.1 to 15.1 s, and all boots' wait from 169 to 130 s |

The wait helps because a guest's file system flushes a transaction and then its commit record, which otherwise just misses the next group.

A journal large enough for the whole storm was expected to be the way to the limit. It would only move the second copy past the end of a 20 s benchmark:
the kernel writes the overlays after 30 s anyway, and a real storm lasts minutes.

## Result

p99 in seconds, alternating with 0.4.0. The target for 3 ms is 20 s, and **no run met it** on this machine. About 14 s of those boots is not flush wait.

| Device flush, desktops | 0.4.0 | Entries up to 2 MiB | Up to 512 KiB | **Limit follows the disk** |
|---|--:|--:|--:|--:|
| 3 ms, 40 | 36.2, 34.1, 33.9 | 27.3, 23.0, 23.4, 23.6 | 24.1 | 24.8, 23.3 |
| The slowest boot's flush wait in those runs | 19.9, 19.6, 19.7 | 12.2, 9.0, 9.3, 9.1 | 9.9 | 10.0, 9.5 |
| 1 ms, 40 | 22.7 | 20.6 | 20.2 | 20.5 |
| 1 ms, 100 | 43.5 | 43.1 | 34.1 | 36.5 |
| 8 ms at 150 MB/s, 40 | 63.8 | 37.8 | | |

The last two columns ran later, without 0.4.0 between them, and tests shared the cores in the first two runs with 100 desktops. Those use up the disk's bandwidth, so the longest entry is now
512 KiB for each millisecond of the journal's shortest write, up to 2 MiB. With `--volatile-writes`, the first row took 13.9 s.

**What stands in the way:** the bytes. The device writes 1.6 times what the guests do, which takes an estimated 6 s of the storm with the FUSE copies, and every group waits behind them.
A group takes 3.5 ms alone, and 6.6 ms on average. Nearly two thirds of the bytes are in flushes of over 512 KiB. Writing those only once needs a commit, which costs three device flushes.

## The write path

[A later entry](write-path.md) times these options, and changes the writers and the entry limit.

A write was to become a copy into memory, without a system call. Each way to do that gives up a guarantee, so none was built:

| Option | Why not |
|---|---|
| A ring in the run directory, drained later | A kill and an emptied run directory would silently lose acknowledged writes on a healthy disk. The ring also counts toward the memory limit, for each of 400 desktops |
| A mapping of the overlay | A store to a page that writeback has cleaned blocks on a hung or frozen file system, with every desktop of the loop, and a failing one raises `SIGBUS` |
| `pwritev` while holding the loop | The same block. The watchdog can replace the thread only between two callbacks |

A profile showed that `pwritev` took 4% of a warm agent's CPU time, including the zero filling that is now gone. The flushes' threads took 13%, and the watchdog 3%.
So a write remains one `pwritev` to the page cache, and the rest went:

- The acknowledged end is a store to a mapping, if the run directory is on tmpfs.
- The watchdog checks every 10 ms instead of 2. A blocked call now delays the loop's other desktops by up to 11 ms instead of 4, once.
- A pending write is in its task's frame.

One NBD client with 4 KiB requests, on a virtual disk. The figures are the whole agent's, so they include the front end: 7 to 9 allocations and 3 or 4 system calls per request. Ranges are of three alternating runs.

| | 0.4.0 | Now |
|---|--:|--:|
| Write: file system calls; allocations | 2; 26 | 1; 22 |
| Write: CPU µs | 26–43 | 33–39 |
| Write and flush: file system calls; allocations | 9; 45 | 5; 39 |
| Write and flush: context switches | 9.4–9.6 | 7.1–7.3 |
| Write and flush: CPU µs | 249–304 | 188–276 |

A write's CPU time did not change beyond the noise. Most of the remaining allocations are coroutine frames.

## Volatile writes

`--volatile-writes` links an overlay to a journal that does not exist, so the ordinary rule refuses it after a host crash. It needs no other state.
It is off by default, because it gives up the guarantee for power loss.

## What failed

- Four tests of failed writeback depended on zero filling. With earlier records still dirty, their fault missed the tested write. On a loop device that had been shrunk to fail, ext4 retried its block allocation forever.
- A commit's duration used to predict whether the file was in memory. `fstatfs` now says so.
