# Guest requests: should the disk advertise an optimal I/O size?

## Problem

Much of a warm boot's wait is a fixed cost per request. Linux sets a disk's readahead to twice its optimal
I/O size if that exceeds 128 KiB, so virtio-blk's `opt_io_size` can make a guest send fewer, larger reads.

## Counts

`experiments/guest_requests/count_reads.py` boots Debian's Linux 6.1 under TCG. The guest starts up to 30 programs
with their libraries from an ext4 copy of the host's `/usr`, imports Python modules, and reads the MIME
database and the systemd units. It is not a whole desktop boot. Repeated runs gave identical counts.

| Disk properties | Readahead | Reads | MiB | Distinct 64 KiB blocks |
|---|--:|--:|--:|--:|
| **Default** | 128 KiB | 3,346 | 199 | 3,525 |
| `opt_io_size` 128 KiB | 256 KiB | 2,617 (-22%) | 228 | 3,867 (+10%) |
| `opt_io_size` 256 KiB | 512 KiB | 2,189 (-35%) | 258 | 4,248 (+21%) |
| `opt_io_size` 512 KiB | 1 MiB | 1,925 (-42%) | 284 | 4,633 (+31%) |
| `opt_io_size` 2 MiB | 4 MiB | 1,888 (-44%) | 343 | 5,550 (+57%) |
| `physical_block_size` 4 KiB, `min_io_size` 32 KiB | 128 KiB | 3,346 | 199 | 3,525 |
| 126 segments per request, as with vhost-user, instead of 254 | 128 KiB | 3,346 | 199 | 3,525 |
| The same with `opt_io_size` 512 KiB | 1 MiB | 1,928 | 284 | 4,633 |

The same setting is the window that Linux reads around a page fault in a mapped library, so each saved
request costs 40 KiB or more that the default never reads. Small files take one request each in any case.

## Times

A guest's own time means nothing under TCG, so `time_reads.py` replays its reads with fio, one at a time over
NBD. A cold agent has no profile, and a warm node on loopback. The machine was a shared 32-core virtual
machine at a load average of about 80. Each cell has the medians of two series of five alternating runs,
and the range of all ten, in ms.

| `opt_io_size` | Warm agent | Cold agent |
|---|--:|--:|
| **None** | 192, 156 (134–277) | 994, 1,334 (777–1,983) |
| 128 KiB | 210, 163 (146–250) | 989, 1,163 (665–1,292) |
| 256 KiB | 208, 169 (157–367) | 956, 1,182 (885–1,392) |
| 512 KiB | 241, 192 (181–317) | 1,039, 1,205 (779–1,459) |

## Choice

The disk advertises nothing. The expectation was a gain in proportion to the requests saved, but on a warm
agent the extra bytes cost as much as those requests. A cold agent may gain a little on loopback, within the
noise. The slowest boots, however, are limited by the network or the array, and would need 10% to 31% more blocks.

The replay omits QEMU's and the guest's cost per request and per page, and vhost-user was not timed. If a
site measures a gain, it can set `read_ahead_kb` in the image with a udev rule. That applies to both front
ends and to the boot that records the image's profile, and changes no device of a saved guest.
