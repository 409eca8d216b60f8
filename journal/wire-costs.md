# The cost of a block on the wire

## Problem

A host's first boot is thousands of dependent fetches, and its prefetcher competes with them for the same connections.

All figures are from a shared 32-core EPYC virtual machine with a load average of 60 to 105, as ranges of three runs, with
variants alternated. Trust the ratios more than the absolute values. `experiments/wire_costs` runs both ends over loopback, with
one connection and one connection thread at each end. The real bytes are every 32nd block of a tar archive of Debian 12's `/usr`
(291 MiB).

## One fetch

A dependent 64 KiB fetch takes 142 to 235 µs at the median, and 157 to 251 µs of CPU at both ends together. SHA-256 alone is 45
to 60 µs. In a profile, the kernel and libcrypto take 81% of the CPU, `memmove` 4% and this program's own code 6%.

The main loop writes requests itself, to save a wake-up of the connection thread. **This shows no gain here:** over nine runs
each, the median was 196 µs with it and 205 µs without, within a spread of 172 to 269 µs. The machine had no idle core, and
waking an idle core is the cost that it avoids. A later measurement through a whole agent did show a gain (hit-path.md).

## Demand behind prefetch

One dependent fetch, while 128 prefetches are always outstanding on the same connection:

| Design | Median | p99 | Total MB/s |
|---|--:|--:|--:|
| First in, first out | 25 to 28 ms | 41 to 44 ms | 310 to 332 |
| Priority queue, default socket buffers | 9.4 to 12.5 ms | 17 to 24 ms | 326 to 409 |
| **Priority queue, `TCP_NOTSENT_LOWAT` and `SO_RCVBUF` limits** | 1.5 to 1.9 ms | 4 to 10 ms | 275 to 357 |

The queue alone is not enough, because the kernel buffers megabytes of replies that nothing can overtake. The limits cost about
a tenth of one connection's throughput, and cap it at 512 KiB per round trip.

## Connections

A handshake and the first request cost 1.1 to 1.3 ms of CPU at both ends together. An idle connection holds 18 KB at each end,
because I/O buffers belong to threads. 1,000 simultaneous handshakes allocate about 54 MB at each end, which the heap keeps.
With 150 agents connected, a node's RSS rose from 24 to 31 MiB, cached blocks included.

## SHA-256 or BLAKE3

`experiments/block_codecs`, CPU per 64 KiB block:

| SHA-256 with SHA-NI | SHA-256 with SHA-NI masked | BLAKE3 (LLVM 19) |
|--:|--:|--:|
| 45 to 60 µs | 137 to 156 µs | 13 to 18 µs |

BLAKE3 would save about 35 µs, a sixth of a fetch. That is 0.3 s of CPU for the 8,000 blocks of a host's first boot, and nothing
for a host cache hit. **SHA-256 stays**: Debian 12 has no BLAKE3 C library, so the choice is to vendor assembly or to link LLVM.
The manifest names the algorithm. The case for changing it is strongest on processors without SHA-NI.

## Compression

One run of `experiments/block_codecs` on every 24th block of `/usr/lib` (188 MiB), and one on random bytes:

| Codec | Ratio | Ratio in 4 KiB pages | Compress | Decompress | Compress an incompressible block |
|---|--:|--:|--:|--:|--:|
| **LZ4** | 2.09 | 1.97 | 117 µs | 23 µs | 8 µs |
| LZ4HC, level 3 | 2.37 | 2.21 | 1,102 µs | 30 µs | 1,255 µs |
| LZ4HC, level 9 | 2.41 | 2.24 | 2,208 µs | 19 µs | 1,196 µs |
| zstd, level 1 | 2.65 | 2.45 | 209 µs | 70 µs | 26 µs |

On the archive of all of `/usr`, LZ4 gave 1.81 and zstd 2.16. LZ4HC saves 12% of the bytes for a millisecond on the first
reply. zstd saves 21%, which is 49 µs of a 135 MB/s link, for 47 µs more CPU on every host, and release 0.1 cannot decode it.
LZ4 gives up on an incompressible block so early that no sampling test is needed.

### Compressing every reply

Loopback in a network namespace, limited with `tc qdisc add dev lo root tbf rate RATE burst 128k limit 4m`:

| Link | MB/s at depth 32, plain | With LZ4 | Median at depth 1, plain | With LZ4 |
|---|--:|--:|--:|--:|
| 400 Mbit/s | 50 | 89 | 1,314 to 1,319 µs | 546 to 645 µs |
| 1 Gbit/s | 120 to 122 | 166 to 204 | 526 to 527 µs | 354 to 367 µs |
| 2.5 Gbit/s | 236 to 262 | 195 to 248 | 206 to 230 µs | 266 to 297 µs |
| 100 Gbit/s | 304 to 386 | 187 to 208 | 213 to 233 µs | 252 to 336 µs |

LZ4 wins up to 1 Gbit/s and loses from 2.5 Gbit/s on, where one sending thread becomes the limit. On the fastest link, CPU per
block rises from 207–241 to 323–362 µs. Release 0.1 therefore had it off by default.

### Compressing once

A connection's thread compresses a block just before it sends it, and puts the result in the memory cache. The cost is then
paid once instead of once per host, and never for a speculated block that nobody requests. It needs no thread handoff, and
follows the send queue's priorities. With blocks compressed beforehand, over loopback at a load average of 40 to 60:

| Bytes | CPU per block at depth 32, raw | Compressed | Median at depth 1, raw | Compressed |
|---|--:|--:|--:|--:|
| Real | 211 to 252 µs | 174 to 199 µs | 224 to 312 µs | 199 to 293 µs |
| Random | 233 to 260 µs | 231 to 253 µs | 292 to 323 µs | 297 to 331 µs |

A later reply thus saves about 35 µs, and a block repays its compression from the fourth host on.

- **A boot's first request for a block is answered raw.** By the table of links above, compressing it would cost a fast link a
  third of a fetch, and gain a slow one 170 µs, which is little beside a 3 ms round trip. Almost half of a storm's blocks are
  not common to its boots. This rule was not measured by itself in a storm.
- **Peers on the same machine are no exception.** In the storms below, with only four hosts, compression cost 2 to 9% of the CPU
  time, and a cached block would have to be decompressed at one end anyway.
- **A compressed block keeps its 64 KiB slot,** and is charged for it. Packing would fit about 1.9 times as many, but slots
  of several sizes fragment, and a node's share of the campus images is 0.8 GB of its 20 GiB. It was not built.
- **Host caches and disk tiers hold raw blocks.** A host cache hit would pay 23 µs even for a 4 KiB read. A block that is
  compressed before it is written is decompressed for the write, so that a slow disk's backlog shares the cache's bytes.

## CPU time in a storm

`recorded` with 4 hosts, 24 desktops, a 5 s window and 15,000 array reads/s. Six variants ran **at the same time** on 32 cores,
which overloaded them: boots took up to 73 s, so compare only within a column. Cells are the CPU seconds of all daemons.
Run 1 was the first use of the virtual machine's memory.

| Variant | Run 1 | Run 3 | Run 5 | Incompressible: run 2 | Run 4 | Run 6 |
|---|--:|--:|--:|--:|--:|--:|
| 0.1.2 | 168.1 | 113.4 | 92.9 | 129.3 | 104.4 | 82.0 |
| [Preallocation](first-touch.md), and the fixes since 0.1.2 | 90.9 | 117.4 | 96.5 | 122.9 | 108.9 | 85.3 |
| And one Asio timer per loop | 87.0 | 113.7 | 94.4 | 121.1 | 104.9 | 83.4 |
| And speculation, the new prefetcher and per-core desktop loops | 104.5 | 124.7 | 113.3 | 132.0 | 118.7 | 97.7 |
| **And compression** | 114.3 | 127.2 | 115.2 | 132.3 | 118.9 | 98.9 |
| And mimalloc (rejected) | 117.5 | 132.2 | 118.4 | | | |
| Or `--threads 2` (rejected) | | | | 135.8 | 114.5 | 97.6 |

**One timer per loop** gains 1.5 to 4%. Every miss starts a timeout, and cancelling an Asio timer posts its handler, which
woke the main thread and made it compete for the loop's lock. The loop now keeps its timers in a tree.

A reply of the file server, for directory repositories, takes one system call instead of two: 31 to 40 µs per block instead of
35 to 45 µs on one core, in each of six alternating pairs. Across cores the spread, 43 to 106 µs, hides the difference.

**A fetch's CPU time was not halved.** In a profile of the same storm, with first replies compressed too, the connection and disk
threads spent 18% in libcrypto, 14% in LZ4, 12% in this program, 10% in TCP calls, 4% in `malloc`, and most of the rest in
the scheduler and in disk writes. These options were left:

| Option | Why not |
|---|---|
| Multi-buffer SHA-256 | Debian 12's ipsec-mb accepts at most 65,534 bytes per job, and interleaving SHA-NI streams would be our own cryptographic code |
| Faster AES-GCM | OpenSSL 3.0 does 2.2 GB/s and its ChaCha20-Poly1305 2.9 GB/s. ipsec-mb does 4.9 GB/s, but needs our own provider or record layer |
| Several blocks per request | Requests and replies already share TLS records and system calls. Ownership is by fingerprint, so in a large cluster consecutive blocks use different connections |
| Keeping a segment and its table open between writes | About 1.4% of the daemons' CPU time |
