# The peers, and how they are tuned

## Problem

A site can build a boot cache from QEMU alone, so bootcache is worth running only if it beats the
best such set-up. A badly configured peer would make any ratio meaningless. Each option below was
therefore chosen for the peer's benefit.

## Method

Unless noted, figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, Linux 6.18
and QEMU 7.2. Its physical host has other tenants. Every run passed verification.

```sh
COMMON="--workload recorded --directory /dev/shm"
COLD="$COMMON --hosts 8 --desktops 160 --window 30s --array-reads-per-second 3200"
WARM="$COMMON --hosts 1 --desktops 40 --window 0 --think-time 0 --cache-state warm --no-read-back
      --array-reads-per-second 15000 --background-fraction 0"
```

## Tuning

One run each. Cold, with `bootcache-bench storm $COLD --system tiered --peer-cache-directory /dev/shm`:

| `--peer-cluster-size` | `--peer-aio` | Boot p50 | Boot p99 | Array reads / floor |
|---|---|--:|--:|--:|
| 64 KiB (QEMU's default) | `io_uring` | 22.4 s | 38.6 s | 1.16 |
| 128 KiB | `io_uring` | 16.1 s | 28.8 s | 1.27 |
| 128 KiB | `threads` | 16.1 s | 28.0 s | 1.27 |
| 256 KiB | `io_uring` | 15.4 s | 26.6 s | 1.43 |

A miss reads a whole cluster, so a larger cluster is readahead. It is by far the most important
option, and the first guess, bootcache's own block size, was the worst. The physical host was
busier during the 64 and 256 KiB runs than during the others.

One warm host, with `bootcache-bench storm $WARM --system per-host --peer-cluster-size 64KiB`:

| Caches and overlays on | `--peer-aio` | `--frontend` | GiB/s | CPU s per GiB |
|---|---|---|--:|--:|
| tmpfs | `threads` | `nbd` | 0.61 | 2.44 |
| tmpfs | `io_uring` | `nbd` | 0.67 | 2.40 |
| tmpfs | `io_uring` | `vhost-user` | 1.15 | 1.61 |
| ext4 | `io_uring` | `nbd` | 0.88 | 1.54 |

Another wrong guess was that tmpfs is the peer's best case. The likely cause is that io_uring serves
an ext4 page cache hit inline, but passes a tmpfs read to a worker thread. The caches therefore have
a directory of their own, on disk by default, while the overlays go where bootcache's do.

| Other choice | Reason |
|---|---|
| Unix sockets between the tiers | On a loaded machine, `--scale small --window 1s` had a boot p99 of 6.8 s over loopback TCP and 2.3 s over Unix sockets. Nagle's algorithm in QEMU 7.2's NBD server is the suspected cause. A real site would need TCP, and bootcache pays for TCP and TLS in every run. |
| `bottom` on the `copy-on-read` filter | Hits are not serialized. Not measured by itself. |
| `no-flush` on the caches; `lazy_refcounts` and no overlap checks on every file | Less metadata work. Not measured by themselves. |
| Overlays with `cluster_size=128k,extended_l2=on` | An aligned 4 KiB write reads nothing. Not measured by itself. |
| One thread per daemon | QEMU 7.2 is known to abort when a client leaves an iothread export; not tested again here. This limits the peer's throughput, so CPU per GiB is the fairer warm figure. |

## Comparison

Commit `7d12bca` and the tag `baseline`, both driven by the newer `bootcache-bench`. The systems ran
alternately, and the cells list the runs in order. The physical host was busier in the first round.

| `bootcache-bench storm $COLD` with | Boot p50 (s) | Boot p99 (s) | Maximum (s) | Array reads / floor | CPU s per GiB |
|---|---|---|---|---|---|
| `--bootcache BASELINE/build/bin/bootcache` | 15.4, 13.3, 13.0 | 32.3, 26.8, 25.8 | 32.6, 27.1, 26.2 | 1.00 | 5.63, 4.14, 3.84 |
| `--system bootcache` | 12.5, 12.3, 12.3 | 22.2, 21.4, 21.6 | 22.6, 21.8, 22.0 | 1.11, 1.12, 1.12 | 3.55, 3.26, 3.28 |
| `--system tiered` | 13.5, 13.3, 13.3 | 23.6, 23.8, 23.7 | 24.0, 24.1, 24.1 | 1.43 | 3.32, 3.15, 3.16 |
| `--system tiered --peer-cluster-size 512KiB` | 13.3 | 24.0 | 24.3 | 1.68 | 3.26 |
| `--system per-host --peer-cluster-size 64KiB` | 56.7 | 87.2 | 87.3 | 8.83 | 3.27 |

512 KiB gains nothing over the default of 256 KiB. The per-host peer saturates the array, so it
ran with small clusters, which read fewer blocks.

| `bootcache-bench storm $WARM` with | GiB/s | CPU s per GiB |
|---|---|---|
| `--system bootcache` | 4.61, 4.35, 4.27 | 0.82, 0.84, 0.82 |
| `--system bootcache --frontend vhost-user` | 6.09, 5.40, 6.41 | 0.61, 0.63, 0.58 |
| `--system per-host` | 0.90, 0.96, 0.99 | 1.32, 1.24, 1.21 |
| `--system per-host --frontend vhost-user` | 1.30, 1.20, 1.32 | 0.97, 1.03, 0.95 |

The two per-host storms of a round ran at the same time, each on about three of the 32 cores.

Single runs during the tuning, at `565af79`: a cold p99 of 32.2 s for `baseline` and 21.6 s for
bootcache. Warm, 6.13 GiB/s at 1.20 CPU s per GiB over NBD (4.68 at 1.43 with the overlays on ext4),
and 7.77 at 0.93 over vhost-user.

| Target | Measured (medians) | Result |
|---|---|---|
| Cold p99 <= 20 s, maximum <= 30 s | 21.6 s, 22.0 s | p99 missed |
| Cold I/O wait p99 <= 0.5 × the tiered peer's | 11.6 s / 13.7 s = 0.85 | Missed |
| Warm NBD throughput >= 2 × the NBD peer's | 4.5 | Met |
| Warm NBD CPU per GiB <= 0.75 × the NBD peer's | 0.67; 0.85 against its vhost-user export | Met |
| Warm vhost-user CPU per GiB <= 0.33 × the NBD peer's | 0.49; 0.63 against its vhost-user export | Missed |

Against the untuned tiered peer the I/O wait ratio would be 0.41. The largest remaining gap is the
cold p99: during the first 20 s the array serves about 1,650 of its 3,200 reads/s, so latency, not
capacity, limits the slowest boots, and speculation uses only 0.12 of the 0.4 × floor that it may.
