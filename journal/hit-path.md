# The cost of a warm boot

## Problem

A warm agent used 1.1 CPU seconds per GiB over NBD and 0.83 over vhost-user, where one copy takes
about 0.15. Each GiB of a recorded boot is 26,000 dependent reads, 5,500 writes and 700 flushes, so
costs per request decide.

## Method

One agent replays 40 recorded boots of one image at once, without think time, and every byte is
checked. Variants alternate. *Quiet* is an otherwise idle 32-core virtual machine. *Loaded* is one with
a load average of 50 to 130, where identical builds differ by 10%. The runs kept their agents and
repeated `bootcache-bench replay`; this is the same workload in one command:

```
bootcache-bench sweep --system bootcache --frontend nbd,vhost-user --directory /dev/shm --workload recorded \
  --hosts 1 --desktops 40 --images 1 --window 0 --think-time 0 --cache-state warm --no-read-back
```

## Result

Quiet, default options, median (range) of three runs. peers.md has the comparison with QEMU.

| | Before: CPU s/GiB | GiB/s | After: CPU s/GiB | GiB/s |
|---|--:|--:|--:|--:|
| NBD, tmpfs | 1.07 (1.06-1.09) | 7.4 | 0.76 (0.74-0.77) | 5.2 |
| vhost-user, tmpfs | 0.80 (0.79-0.82) | 8.8 | 0.49 (0.48-0.50) | 7.2 |
| NBD, ext4 | | | 0.86 (0.84-0.86) | 4.6 |
| vhost-user, ext4 | | | 0.63 (0.63-0.64) | 5.9 |

With 10 s of think time, over NBD on ext4, the I/O wait p99 was 1.5 s for 40 boots within 30 s (mean read
69 µs, write 88 µs, flush 538 µs), and 2.5 s for 40 boots at the same instant. Each is one run.

Each change by itself, over vhost-user with four threads (quiet, three runs, against 0.49 CPU s/GiB):

| Change | Gain |
|---|---|
| Report reads to the prefetcher twice per window instead of 16 times, while the window is cached | 0.525 (0.52-0.54) without it. The main loop wakes half as often. |
| Sync on the loop while syncs take under 25 µs, as on tmpfs | 0.517 (0.49-0.52) without it. A flush takes 134 µs instead of 198. |
| Complete a write in one loop iteration instead of four | No CPU time, against our expectation. A write takes 208 µs instead of 337, and a read 139 instead of 122. |
| Yield without a kernel timer | Within the noise (loaded; 1 MiB reads at depth 16) |

## Roofline

`perf` shares of the agent's CPU time, quiet, tmpfs:

| | NBD | vhost-user |
|---|--:|--:|
| The copy | 24% | 33% |
| Waking the client | 17% | 26% |
| The rest of `sendmsg`, and `recv` | 34% | |
| `epoll_wait` | 3% | 4% |
| **Limit: what any copying server pays** | **78%** | **63%** |
| Map and cache lookups | 4% | 7% |
| Ring parsing | | 3% |
| Prefetcher on the main loop | 4% | 6% |
| Overlay writes (about 7 points in other profiles), preemption and everything else | 15% | 21% |

NBD is at 1.3 times its limit, even with overlay writes counted as overhead. vhost-user is at 1.6 times,
or 1.4 if they count toward the limit. **It misses the target** of a third of QEMU's 1.24 s/GiB: the
copy, the notifications and the writes alone take about 0.35 of the 0.41 allowed, and the rest has no
part above 7%. With `--busy-poll`, so that no client sleeps, it takes 0.43 (0.39-0.44).

One fio connection (quiet, two runs) reads 1 MiB hits at depth 16 at 3.2 to 3.5 GiB/s and 0.29 CPU s/GiB,
about the cost of a bare Unix socket. It reads 92,000 to 107,000 4 KiB hits a second at depth 64, writes
1.0 GiB/s, and reads 0.5 GiB/s from one node at depth 1, where one thread decrypts and hashes. Loaded,
`nbdcopy` copied an image's 3 GiB of data in 2.1 to 2.4 s, and `qemu-img convert` in 2.9 to 3.3 s.

## Threads

Quiet, tmpfs, two runs each. Cells are CPU s/GiB, then GiB/s.

| `--desktop-threads` | NBD | vhost-user |
|--:|--:|--:|
| 2 | 0.66, 0.77; 3.0 | 0.45, 0.45; 4.4 |
| **4** | 0.69, 0.75; 5.2 | 0.50, 0.52; 7.1 |
| 8 | 0.78, 0.79; 8.0 | 0.53, 0.59; 9.8 |
| 16 | 1.02, 1.03; 7.4 | 0.73, 0.73; 9.6 |

Four loops use 30% less CPU than 16, and give up 26 to 30% of the peak rate. With 10 s
of think time, their I/O wait p99 was 2.63 s against 2.56 s, at 16% less CPU (one run each). Moving
desktops between loops under load could gain at most the difference between these rows, so it was not
built. TLS and hashing keep their own pool of up to 16 loops, where no hit waits for them. That replay shared its
threads between desktops; [client-core](client-core.md) has one per desktop, and today's default.

## Flushes to a disk

Every append extends the file, so every sync wrote metadata. Mean flush latency in ms:

| Variant | ext4 without a journal: quiet, 40 boots, 2 runs | ext4 with a journal, on a loop device: loaded, 12 boots, 3 runs |
|---|--:|--:|
| Appends | 1.29 | 12.9 |
| `fallocate` 1 MiB ahead | 1.36 | 7.3 |
| **Zeroes 128 or 256 KiB ahead, while flushes are frequent** | 1.11 | 6.3 |
| No header update, so truncation is not detected | 1.24 | |
| `POSIX_FADV_DONTNEED` on synced pages | 1.40 | |

A second series with the journal gave 6.4 ms for appends and 4.6 ms for the final code. Zero filling
starts only after 16 slow syncs, so tmpfs and desktops that rarely flush pay nothing.

## Guest pages

The replay reuses its buffers, but a booting guest reads into pages that the agent has never mapped. A
write fault maps one page, and a read fault maps 16, so the copy now reads one byte per 64 KiB first.
`experiments/guest_copies`, loaded, three runs, CPU s/GiB:

| Destination | `memcpy` | Read first |
|---|--:|--:|
| Unmapped, 64 KiB runs | 0.69-0.86 | 0.28-0.33 |
| Unmapped, scattered pages | 0.76-0.95 | 0.32-0.41 |
| Mapped, 64 KiB runs | 0.13-0.16 | 0.15-0.16 |
| Mapped, scattered pages | 0.17-0.21 | 0.23-0.26 |

It helps only pages that exist, because QEMU preallocated them or the guest used them before.

## Requests written by the main loop

`Connection::write_on_main_loop` stays. fio read random 64 KiB blocks at depth 1 through an agent with
64 MiB of memory, so nearly every read was a node hit. Medians:

| | With it | Without it |
|---|--:|--:|
| Quiet, 5 runs | 508 µs, 5.3 CPU s/GiB | 512 µs, 5.6 CPU s/GiB |
| Loaded, 9 runs, of which it won all | 571 µs, 5.3 CPU s/GiB | 817 µs, 6.9 CPU s/GiB |

## What gained nothing

- **Adaptive polling before a sleep.** We expected it to remove one of a request's two wake-ups. With
  three boots and think time (loaded), mean read latency was 90 µs without it, 85 µs with a 100 µs
  limit, and 149 µs at 2.5 times the CPU with 400 µs. Context switches did not fall, probably because
  the woken client runs on the polling thread's core. Quiet, with 40 boots and 50 µs: 139 against 144 µs.
- **`rep movsb`, non-temporal stores and a prefetching loop** instead of `memcpy`: 0.46, 0.45 and 0.52
  against 0.43 CPU s/GiB (loaded, three runs).
- **Prefetching the descriptor table** took ring parsing from 2.9% to 2.5% of the samples.
- **`SCHED_BATCH`, and scheduler slices of 0.1 and 20 ms,** stayed within the noise (loaded).

Not tried: delaying all notifications to the end of a loop iteration. It would save wake-ups only
because the replay serves several desktops per thread, and would add latency for real guests. Link-time
optimization was not tried either.
