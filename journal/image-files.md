# Image files

The agent's own overlays cannot be snapshotted or migrated, and VM managers expect a base image file. [A prototype](file-front-end.md) showed that a FUSE mount can be that
file. This entry covers the decisions of the implementation.

## Who holds the mount

Reads fail for good once no process has the FUSE descriptor, and the packaged agent can neither mount nor leave its mount namespace.

| Option | Verdict |
|---|---|
| The agent's descriptor store, as the prototype advised | Rejected without a trial. Debian 12's systemd 252 lacks `FileDescriptorStorePreserve`, so `systemctl stop` would end every guest. It does nothing without systemd, and something privileged must still mount |
| A privileged helper that mounts wherever the agent asks | Rejected: the agent could cover any directory |
| A relay process that serves the mount | The prototype measured 30% more CPU time, and it could never be upgraded |
| **A holder that only keeps two descriptors** | Chosen. It takes the directory from the configuration, serves nothing, and has a descriptor store of its own. Without systemd, the agent starts it |

An abandoned mount blocks `df`, so the holder unmounts after 30 s without an agent or an open file. A POSIX lock on the state tells it whether an agent runs; a connection would not survive the holder's own restart.

## A holder that dies, and an agent without the option

[A review](review-0.5-features.md) found that only the holder passed the descriptors on. Once it had died, the agent was their last owner, and its next restart failed every open file.
Stopping and starting `bootcache-mount.service` had the same effect, because systemd drops a stopped service's store.

Now the agent offers them too, on a socket of its own, and a new holder asks there first. Inheritance would have been shorter, but serves only a holder that the agent starts.
The agent sees a holder's exit as the end of their connection. It never receives the descriptors a second time, because closing any copy of the state would release its POSIX lock.

An agent without `--mount` ignored a mount that still had open files, and let their version be removed. Only reporting those files would have left their readers waiting for good, so it serves them.

## libfuse or the raw protocol

libfuse's low-level API meets the survival requirement if the agent does the `read()` itself, into shared memory, and passes the bytes to `fuse_session_process_buf`, starting with the stored `INIT`.
libfuse ties the largest read to the largest write, so a receive buffer is 260 KiB. Only waiting requests are copied, into 128-byte slots; the prototype's one slot per thread would have let 8 slow misses block all hits.

The test killed the agent 4,000 times, of which 400 were clean stops and 400 hit its startup, under three direct, two buffered and one reopening reader that compared every byte. No read or open failed in either of two such runs, on Linux 7.3.
Debian 12 and 13 machines ran a few kills of the agent and the holder, a 35 s stop and a package upgrade.

A read that waits for the array kept a killed QEMU from exiting. `FUSE_INTERRUPT` does not help: it names no signal, and asynchronous reads have none. The agent instead checks once a second whether the reader has `SIGKILL` pending.

## CPU time

13 recorded boots of one image without think time, on a warm host with two cores of a shared machine; each has a `qemu-storage-daemon` with `aio=io_uring`. The figures are the CPU seconds of those and the agent for 5.0 GiB.
[Performance](../docs/performance.md#image-files) has the command.

| Path | Three alternated runs | Ratio to NBD |
|---|--:|--:|
| NBD of 0.4.0 | 10.9, 10.7, 10.3 | |
| File, `cache=none` | 12.0, 8.0, 6.8 | 1.10, 0.75, 0.66 |
| File, `cache=writeback` | 4.4, 4.6, 4.4 | 0.40, 0.43, 0.43 |

Other work on the machine moved the direct path between 6.8 and 12.0 s in later runs of one build, so only large effects are visible.

| Change | Effect by itself |
|---|---|
| The holder no longer polls the FUSE descriptor | 11.4 s to 6.9 s in single runs, where NBD took 8.6 and 8.5 s |
| One receiver thread instead of one per core | 7.5 s against 6.9 s in single runs: no gain, and one core would limit a large host |
| Pinning busy receivers, like desktop threads | 11.1, 7.8 and 9.8 s against 9.9, 11.0 and 10.0 s: within the noise, so not kept |

The wrong guess was that waiting for `POLLERR` costs nothing. The kernel wakes every poller of the device for each request, whatever events it asked for. The holder alone took 6.5% of both cores, and no benchmark counted it.
systemd polls stored descriptors too, unless they have `FDPOLL=0`.

What remains of the direct path is mostly in QEMU's process, which had 52% of both cores against the receivers' 19%: pinning the guest's pages, `io_uring`, and the overlay's direct writes.

## The page cache hides boots

A read that hits in the page cache never reaches the agent, so concurrent boots each show a fraction of their blocks, and would teach a plan with gaps.

| Option | Verdict |
|---|---|
| Always bypass the page cache | 1.5 to 2.7 times the CPU time above |
| Bypass it while any boot is being recorded | The mode is fixed at `open`, so a whole morning's storm would bypass it for good |
| Fill it from the agent with `WILLNEED` | An agent that is killed while it opens its own mount could never exit |
| **One QEMU per version and host bypasses it, every 10 minutes** | Chosen. The other boots have a record and readahead, but write no plan |

In a cold storm of 15 recorded boots on three hosts that shared two cores, the mean boot took 24.4 s on NBD, 23.0 s with `cache=none` and 23.3 s with `cache=writeback` (one run each). The cores were saturated, so this shows only that nothing is much worse.
It is not measured on separate machines, where an unobserved boot that overtakes the observed one may miss more.

QEMU's `-drive` opens and closes a file to probe it, and managers read its header. A boot therefore starts at the first read beyond the first block, or once an emulator has kept the file open for 100 ms.
Nova's format inspector reads 262,252 bytes, twice per spawn, which counted as boots. For programs other than QEMU, the header is therefore 1 MiB.
