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
