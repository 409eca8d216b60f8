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

| Codec, real bytes | Ratio | Ratio in 4 KiB pages | Compress | Decompress |
|---|--:|--:|--:|--:|
| LZ4 | 1.81 | 1.72 | 112 to 130 µs | 22 to 28 µs |
| zstd, level 1 | 2.16 | 2.04 | 247 to 262 µs | 94 to 100 µs |

LZ4 spends 12 to 16 µs on an incompressible block.

### On the wire

Loopback in a network namespace, limited with `tc qdisc add dev lo root tbf rate RATE burst 128k limit 4m`:

| Link | MB/s at depth 32, plain | With LZ4 | Median at depth 1, plain | With LZ4 |
|---|--:|--:|--:|--:|
| 400 Mbit/s | 50 | 89 | 1,314 to 1,319 µs | 546 to 645 µs |
| 1 Gbit/s | 120 to 122 | 166 to 204 | 526 to 527 µs | 354 to 367 µs |
| 2.5 Gbit/s | 236 to 262 | 195 to 248 | 206 to 230 µs | 266 to 297 µs |
| 100 Gbit/s | 304 to 386 | 187 to 208 | 213 to 233 µs | 252 to 336 µs |

LZ4 wins up to 1 Gbit/s and loses from 2.5 Gbit/s on, where one sending thread becomes the limit. On the fastest link, CPU per
block rises from 207–241 to 323–362 µs. **It is a switch, `node --compress`, off by default.** An automatic choice was not built:
a slow link's queue is spread over 150 sockets, none of which fills, and a socket that does fill may mean a receiver that is
short of CPU.

### In the tiers

Not built. It would fit 1.7 to 1.8 times as many blocks, but a node's share of the campus images is 0.8 GB of its 20 GiB, and a
host cache hit would pay at least 22 µs to decompress a block, even for a 4 KiB read.
