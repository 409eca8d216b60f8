# Publishing

## Problem

`image publish` reads, hashes and copies about 40 GB. SHA-256 runs at about 1.3 GiB/s per core, so one thread needs over
half a minute, and a source with latency needs far longer.

Threads take 256 KiB chunks of the source's data extents, and each reads, hashes and writes its chunk from one buffer.
The copy therefore always matches the map, even if the source changes.

All figures are GiB/s for the whole command, three alternating runs each, on a 32-vCPU machine. Unless noted, it had
**a load average of 60 to 104 from other jobs**, so they are lower bounds.

## Hashing

`bootcache image publish a FILE --no-copy --threads N`, on an idle machine at `03ef0e0`, 8 GiB of random bytes in tmpfs:

| Threads | 1 | 4 | 16 | 32 |
|---|--:|--:|--:|--:|
| Best | 1.24 | 4.58 | 14.8 | 24.2 |
| Median | 1.23 | 4.51 | 14.6 | 22.5 |
| Worst | 1.15 | 4.49 | 13.9 | 21.9 |

Under load, with 2 GiB:

| Threads | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Best | 0.86 | 1.57 | 2.71 | 4.08 | 5.45 | 5.86 |
| Median | 0.82 | 1.55 | 2.58 | 3.76 | 3.83 | 4.99 |
| Worst | 0.71 | 1.55 | 2.54 | 3.13 | 3.57 | 3.28 |

A 1 TiB sparse file with 8 MiB of data extents takes 0.08 to 0.11 s, copy included.

One NBD connection with a 2 ms read delay gives 0.07 to 0.08 with one request in flight, and 0.34 to 0.57 with 16.
libnbd's blocking calls hold the handle's lock, so threads submit asynchronous commands and one thread polls the socket.

## Writing the copy

To ext4, on 8 cores. `dd oflag=direct bs=16M` reached 0.6 to 1.0 on the same disk.

| Option | 1 GiB source | 2 GiB source |
|---|---|---|
| Buffered, one sync at the end | 0.85, 0.52, 0.27 | 0.48, 0.41, 0.40 |
| Buffered, a sync every 128 MiB | 1.15, 0.59, 0.22 | 0.86, 0.38, 0.28 |
| `O_DIRECT` | 0.96, 0.90, 0.74 | 0.82, 0.78, 0.68 |
| `O_DIRECT`, 1 MiB chunks | 1.30, 0.84, 0.66 | not run |

Periodic syncs and larger chunks gained nothing outside the noise. `O_DIRECT` reaches the disk's limit, but the first
random 64 KiB reads of the copy then took 432 µs instead of 10 µs on the publishing machine. Boots are the critical path
and publishing is not, so it is the option `--direct-io`. NFS was not measured.

## Yielding to boots

A publisher that read the array at full speed made a storm's boots wait in its queue. Reads and writes now take a
warm-up permit from an `ArrayScheduler`, one per direction. Each write is followed by `sync_file_range`, because the
page cache would hide the array's latency and send everything in the final sync; unlike `O_DIRECT`, that keeps the pages.

Latency control still keeps a short queue, which a boot pays on each of thousands of dependent misses. So the command
polls the array read counters of four nodes and two agents, and paces itself at 25% of the rating while one rises.

The one-machine storm (`recorded`, 8 hosts, 160 desktops, 30 s, 15,000 reads/s, cold) with `--maintenance` on a 16 GiB
image. Three alternating rounds on 32 vCPUs, with two storms at a time:

| Command | Boot p99, s | Boot p50, s | Background p99, ms | Command's time, s |
|---|---|---|---|---|
| None | 26.2, 23.8, 23.3 | 13.5, 13.1, 12.5 | 5.0, 5.1, 3.4 | |
| `publish`, unscheduled | 30.7, 29.2, 27.3 | 14.1, 13.6, 12.8 | 8.9, 7.1, 6.3 | 20.5, 20.3, 20.3 |
| `publish`, scheduled | 23.6, 23.2, 25.9 | 12.8, 12.8, 13.0 | 5.2, 4.7, 6.0 | 39.8, 39.8, 41.8 |
| `verify`, scheduled | 24.4, 24.6, 25.9 | 12.9, 12.7, 12.9 | 4.6, 4.0, 4.8 | 45.8, 46.4, 46.8 |

The median p99 falls from 1.23 to 0.99 times that without a command; `verify` has 1.03. The runs without a command
differ by 12%, so these ratios are rough. The scheduler and the pacing were not measured separately, nor was another
share than 25%. The test array is read-only, so scheduled writes were only simulated.

| 2 GiB from tmpfs, no daemons, s | Unscheduled | Scheduled |
|---|---|---|
| Copy to ext4 | 1.37, 1.28, 1.17 | 1.11, 1.18, 1.09 |
| `--no-copy` | 0.11, 0.15, 0.11 | 0.25, 0.24, 0.27 |

Hashing alone is about half as fast, since each chunk now passes through one event loop; the tables above predate that.

With the whole rating as each direction's fair share, a simulated user that needed 80% of the array saw 39 ms. With half
each it stays below 30 ms. On a simulated array with a fifth of its rating, that user still sees 45 ms.

## Wrong guesses about containers

- QEMU's format probe does not suffice: it reports a fixed-size VHD as raw. A table of signatures recognizes that and
  archives, works on NBD exports, and lets raw disks be published without QEMU.
- A truncated container was expected to fail on read. qcow2, VMDK and VDI were published without an error, with zeroes
  for the missing bytes. Every layer passes `qemu-img check`, but that was not enough: it tolerates a missing part of
  the last cluster, so a qcow2 or sparse VMDK that was cut by 4,096 bytes still passed. The VDI size check read the
  offset of the block map instead of the data's.
- `qemu-img map` was the next idea. It gives no file offset for a compressed cluster and no file name for an extent, and
  a cut table reads as unallocated. Publishing now walks the qcow2 and VMDK tables itself, about 250 lines. A test cuts
  17 variants of the five formats at seven lengths each.
- An intact qcow2 can end inside the last sector of a compressed cluster, and deflate has no checksum, so that one
  cluster is decompressed without QEMU's zero padding.
- QEMU sizes a VHD by its CHS geometry unless it knows the creator, and 7.2 does not know Azure's. Current Size is never
  smaller in practice, so it is always used.

## Recognizing files that are not disks

Raw data has no signature, so only known other types can be refused. Trusting every answer of libmagic 5.44 fails: of
131,072 random 1 KiB buffers, two for each 16-bit prefix, it gave 1,574 (1.2%) a type, mostly `application/x-dosexec`.
It is therefore asked only if there is no partition table or file system, and only a list of types with long signatures
counts. None of those buffers had a listed type. Plain text, and two compressors with short signatures, count only if
the size is not a whole number of sectors.

libblkid 2.38.1, Debian 12's, was tried for the partition tables, on a memory file with the first 128 KiB of an 8 MiB GPT disk. An NBD export or a stream has no file descriptor of its own.

| Need | libblkid |
|---|---|
| The table of a truncated disk | No partition if the file has the truncated size of 6 MiB. Both, if it is extended beyond any disk, to 4 EiB |
| That extension under `ulimit -f` | `SIGXFSZ` ends the process |
| A GPT with one damaged byte in an entry | No partition, so no check of the size |
| The backup GPT's position, which shows a loss of the last sectors | Not in its interface. The last partition ended 1 MiB before the disk |
| A file system's size | Not before 2.39 |

It would replace only the two loops over entries, with an adapter that is no shorter and detects less, so `disk_layout.cc` reads the fields itself.

## Compressed images and archives

| Option | Cost |
|---|---|
| Unpack everything into a temporary directory | The whole disk written and read once more, and files left behind by `SIGKILL` |
| Decompress twice, first to learn the size | Twice the slowest step |
| **Stream, and learn the size at the end** | The size checks come after the copy, though still before the commit |

A container needs random access. In a plain tar archive QEMU reads it in place, through the `raw` driver's `offset` and
`size`. Otherwise it goes to an `O_TMPFILE`.

Taking the only recognized disk of an archive without a descriptor was wrong in 7 trials: it published a floppy image
beside a link, a nested archive, a WIM, a LUKS file or a gzip file. Refusing every unknown binary member would also
refuse manuals and firmware variables, so only a larger member, or a link with a disk's extension, is refused.
A middle part of a split archive has no signature, and passed as raw data, as did a flat VMDK extent. Only the names
beside it tell. They count only if the content has no disk signature or fails a check, since `golden.001` and `golden.002`
can be two complete disks.

Two intact inputs were called truncated. libarchive has no option for Zstandard's window limit, so that format uses libzstd
directly. A 4 MiB UFS disk failed because FreeBSD's boot block carries a placeholder partition of 50,000 sectors. Neither
libarchive nor zlib's library decodes Deflate64, so it is only named.

Two surprises in libarchive 3.6: its gzip filter does not verify the checksum, so gzip uses zlib directly; and
`archive_read_data` omits the hole at the end of a sparse tar member, which shortened the disk without an error.

## Permissions

Files were 0644 so that daemons could read them, which exposed a 0600 source to every local user. Copying the source's
mode would lock the daemons out. An ACL for the user `bootcache` needs equal IDs on all hosts just as a group does, and
NFSv3 and NFSv4 differ in their ACLs. A set-group-ID directory with 0640 files needs nothing from the writer, so 0.1's
commands, which copy the catalog's mode, also keep it closed. An existing repository is not changed without
`--group`, because its hosts' IDs may differ, and the daemons would lose the catalog.

## Detecting a changing source

A file's size and times are compared before and after. Block devices and NBD exports have no reliable modification
time, so they are hashed twice, unless `--immutable` or `--no-copy` declares them snapshots.
