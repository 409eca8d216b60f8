# The cost of a hit

## Problem

On 150 two-core machines, a hit over vhost-user took [52 to 57 µs against 8 µs](full-size-0.5.md) from a local file. Forty warm boots on two cores were
[3.8 s over the limit](one-machine-0.5.md), or 7.4 s over NBD, against targets of 0.75 and 4 s. We expected to find system calls, locks and copies to remove.

## Method

Two agents stayed up on two cores each of a 32-core **nested virtual machine**, and `bootcache-bench replay --workload recorded --images 1 --window 0` ran against both at once.
The variants then exchanged their cores. Every byte was checked. Overlays were on tmpfs unless stated. Other work kept the load average at 15 to 130, and compilers shared these cores, so
**only compare within a pair**. This kernel sometimes packs light threads onto one core by itself; the old code is then as fast as the new.

The machine has no performance counters, so cycles, cache misses and TLB misses could not be counted. KVM guests do not boot on it, so **no KVM guest was measured**.

## What a request costs

`perf stat` with tracepoints, per request, as agent + client. Writes and flushes are 16% of the requests. A write to an MSR sets a timer or sends an interrupt, and is an exit to the hypervisor.

| Before | System calls | Context switches | Interrupts to another core | MSR writes | Timers | Client's migrations |
|---|--:|--:|--:|--:|--:|--:|
| 3 boots: limit | 2.2 | 0.90 | 0.01 | 0.73 | 0.89 | 0.04 |
| vhost-user | 2.4 + 2.6 | 1.05 + 1.87 | **0.50 + 0.47** | 0.53 + 1.18 | 0.03 + 0.89 | 0.14 |
| 40 boots: limit | 1.9 | 0.93 | 0.02 | 0.62 | 0.88 | 0.02 |
| vhost-user | 2.2 + 2.4 | 1.44 + 1.96 | 0.01 + 0.01 | 0.23 + 0.73 | 0.02 + 0.88 | 0.01 |
| NBD | 4.0 + 4.4 | 1.44 + 1.99 | 0.06 + 0.05 | 0.35 + 0.74 | 0.02 + 0.89 | 0.04 |

The agent has at most 0.04 page faults per request. A hit already had no coroutine frame or timer, one copy over vhost-user and two over NBD. The two loads have different causes:

- **With a few boots, half of the requests crossed cores** despite [core pinning](core-pinning.md). With both processes fixed to one core, the median read took 20 µs and a request 50 µs of CPU time.
  On two different cores, they took 70 and 82 µs. Over NBD, the read took 41 and 102 µs.
- **With 40 boots, no core is idle, and only CPU time counts.** Twenty boots on one core, where no request can cross, were still 3.3 s over their limit.

| The agent's CPU time in 16 read-only boots on one core | Share |
|---|--:|
| Context switches and waking the client | 41% |
| The rest of the kernel, and returning from it | 17% |
| The copy | 16% |
| Map and cache lookups, with all mutexes | 8% |
| Rings, Asio, clocks and all other code of the desktop threads | 14% |
| The main loop, mostly the prefetcher | 4% |

## Roofline

`experiments/ring_scheduling` has servers that only copy 40 KiB and reply. *Lost* is the wait for the reply plus the timer lag. Cells are µs per request, with 40 clients on two cores, as the median (range) of 12 runs.

| Bare server | Lost | Server CPU | Client CPU |
|---|--:|--:|--:|
| Limit: the client copies | 59 (50-194) | | 18.3 |
| **A thread per client, with `epoll_wait` and a write, as in the agent** | 164 (140-243) | 14.1 | 20.2 |
| A blocking read of the kick | 166 (111-222) | 14.1 | 19.8 |
| One io_uring call that signals and waits | 175 (116-260) | 14.6 | 19.8 |
| The same in its own scheduling group, where epoll has 162, 13.6 and 20.1 | 164 (143-245) | 13.6 | 20.5 |
| One thread per core | 192 (163-276) | 12.7 | 21.7 |
| Each kick reaches the client's core, which no eventfd can do | 117 (88-147) | 10.9 | 18.6 |
| A Unix socket (six other runs, whose limit lost 65) | 314 (292-386) | 20.1 | 24.9 |

A boot has 11,700 requests. **An empty server is therefore 1.2 s over the limit with a ring, and 2.9 s with a socket.** The target of 0.75 s is below that roofline.
The agent's reads took 15 to 19 µs of CPU time under load, which is 1.0 to 1.3 times the bare server's. Writes and flushes raise the mean to 21 to 24 µs.

## Design: following the client's core

`ClientFollower` times each system call that wakes the client. It takes about 2 µs on one core, and 8 to 16 µs if it must interrupt another. After a slow one, the follower reads
the waiting thread's core from `/proc` (7 µs), and the desktop's thread moves there (35 µs). Credits limit that to one reply in four, or one in 16 while it does not help.

[An earlier follower](client-core.md) failed without `SCHED_IDLE`, because each reply woke the client on another core. With pinning's short time slice, the request now preempts the client, which never sleeps,
so this one needs no privilege. It also checks after the first slow reply, instead of every 16 to 64.

| Change, by itself | Without | With |
|---|--:|--:|
| **Following.** 3 boots over vhost-user: median read, µs | 65, 65, 54, 64 | 32, 34, 36, 37 |
| Mean read | 71, 69, 68, 77 | 48, 49, 52, 54 |
| CPU µs per request, both processes | 81, 80, 84, 86 | 74, 75, 79, 80 |
| Median boot, s | 11.48, 11.43, 11.44, 11.58 | 11.22, 11.26, 11.30, 11.37 |
| 3 boots over NBD: median read | 72, 72 | 53, 55 |
| 6 boots over vhost-user: median read | 55, 52 | 36, 28 |
| 13 boots | 56 | 53 |
| `qemu-img bench` over NBD (`scripts/benchmark_hits.py`, five runs), µs per read: two cores | 52 (50-62) | 24 (22-25) |
| Four cores | 69 (67-81) | 23 (21-25) |
| A Linux guest under TCG over vhost-user, `dd` of 16 KiB on four cores: median of 16 runs | 117 (78-175) | 103 (81-144) |
| fio over NBD, thousands of reads per second: 4 KiB at depth 32 | 95, 81, 78 | 93, 85, 85 |
| 1 MiB at depth 16 | 3.0, 2.7, 2.9 | 3.4, 3.0, 2.9 |
| **A cheaper review of the pinning.** 40 boots: agent's CPU µs per request | 23.1, 22.0, 22.1, 26.1 | 22.8, 20.9, 21.0, 23.7 |

- The review opened a file of `/proc` and made up to seven other calls every 50 ms. It now keeps the file open, and above eight busy threads per core it pins nothing.
- Where the kernel has already packed the pair, a client that preempts the agent makes an NBD reply slow too. That costs 0.13 reads of `/proc`, about 1 µs, per request.
- Under TCG, the thread that kicks is not the one that waits, and the agent hardly moved. That row shows no gain beyond the noise.
- **Our first rule followed any thread that was runnable after a reply,** which includes one that never sleeps. Beside such a thread in fio's process, the slowest read rose from 1.1-1.5 ms to 4.2-6.1 ms.
  A thread must now also be seen asleep, and the slowest read takes 0.3 to 0.6 ms, against 1.3 to 2.7 ms without following in that series. A vCPU that polls before it halts may never qualify.
- **The replay was unlike a guest:** it enabled its interrupt only before it slept, so an agent that had preempted it skipped one system call. It now does so as Linux does.
  In four pairs, that changed the median read by -5 to +4 µs. The rows for three boots use the corrected replay.

## Result

Overlays on ext4, three rounds. *Before* is `a1b5316`; *after* also has a shorter write path, and predates the rule for threads that never sleep. The limit ran directly afterwards, on both pairs of cores.

| Median boot, s | Limit | Before | After | After - limit | Target |
|---|--:|--:|--:|--:|--:|
| 40 boots: vhost-user | 13.1, 12.4, 11.8 | 15.6, 15.5, 15.1 | 14.7, 15.4, 14.7 | **1.6, 3.0, 2.9** | 0.75 |
| NBD | | 18.1, 19.9, 16.5 | 16.8, 18.7, 15.6 | 3.7, **6.3**, 3.8 | 4 |
| 3 boots: vhost-user | 10.9, 10.9, 10.7 | 11.1, 11.4, 11.0 | 11.1, 11.3, 11.0 | 0.2, 0.4, 0.3 | |
| NBD | | 11.5, 11.7, 11.3 | 11.6, 11.7, 11.3 | 0.7, 0.8, 0.6 | |

**vhost-user misses its target.** NBD's median meets its own, but the machine's load moves it by more than the margin. Three boots over NBD gained nothing in this series.

What stands in the way with 40 boots is the second process: two more context switches and a wake-up per request. On saturated cores, each microsecond of CPU time per request
is 0.23 s per boot. Only a disk that the guest's own process reads from shared memory would avoid them.

With a few boots, the client still changes cores on 16% of its requests. If it sends one directly after a reply, the agent's thread has had more CPU time than it, and the scheduler does not let that thread
preempt. The client then sleeps, and wakes on the idle core.

## What failed

| Attempt | Result |
|---|---|
| A blocking read, or io_uring | No gain in the table above. With three clients, they lost 92-101 and 112-130 µs against 107-123 µs. QEMU's kick is nonblocking, so the read cannot be used. Neither was built into the agent. |
| One desktop thread per core, in the agent | 40 boots took 17.7 s against 15.7 s over vhost-user, and 20.1 against 19.1 s over NBD (one pair each). |
| Following and the short slice with 40 boots | 16.4 and 16.2 s against 15.4 and 15.5 s. |
| `SCHED_FIFO` on top of following | It always preempts: a third of the migrations, and a mean read of 29 µs against 32. With 40 boots, the two together were 0.6 s faster than neither over vhost-user, but 1.1 s slower over NBD (one pair each). That does not justify real-time priority for threads that guests drive. |
| A slice of 100 µs, or no move during a burst of requests | No change beyond the noise. |
| Huge pages for the agent's code and heap; the cache has them | 0.3 to 1.0 µs less CPU time per request, in four pairs. It needs executable anonymous memory, which the unit forbids, and more RSS. |

Not built: a path without the prefetcher, or with fewer lookups. Removing both completely would save 12% of a hit in the agent, under 2 µs.

## Earlier: a saturated agent with shared threads

### Problem

A warm agent used 1.1 CPU seconds per GiB over NBD and 0.83 over vhost-user, where one copy takes
about 0.15. Each GiB of a recorded boot is 26,000 dependent reads, 5,500 writes and 700 flushes, so
costs per request decide.

### Method

One agent replays 40 recorded boots of one image at once, without think time, and every byte is
checked. Variants alternate. *Quiet* is an otherwise idle 32-core virtual machine. *Loaded* is one with
a load average of 50 to 130, where identical builds differ by 10%. The runs kept their agents and
repeated `bootcache-bench replay`; this is the same workload in one command:

```
bootcache-bench sweep --system bootcache --frontend nbd,vhost-user --directory /dev/shm --workload recorded \
  --hosts 1 --desktops 40 --images 1 --window 0 --think-time 0 --cache-state warm --no-read-back
```

### Result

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

### Roofline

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

### Threads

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

### Flushes to a disk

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

### Guest pages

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

### Requests written by the main loop

`Connection::write_on_main_loop` stays. fio read random 64 KiB blocks at depth 1 through an agent with
64 MiB of memory, so nearly every read was a node hit. Medians:

| | With it | Without it |
|---|--:|--:|
| Quiet, 5 runs | 508 µs, 5.3 CPU s/GiB | 512 µs, 5.6 CPU s/GiB |
| Loaded, 9 runs, of which it won all | 571 µs, 5.3 CPU s/GiB | 817 µs, 6.9 CPU s/GiB |

### What gained nothing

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
