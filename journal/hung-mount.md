# A failed repository mount

## Problem

Release 0.1.2 failed in three ways when a host's mount failed:

- The host's boots waited, although every other host could read the catalog, and all health checks passed.
- A daemon that was killed with a file open on the hung mount never finished exiting. NFSv4 sends `CLOSE` and waits
  for the reply. Until then the process keeps its directory locks and sockets, and its parent gets no `SIGCHLD`.
- `status` ignored `--timeout` for the repository, and then blocked in its own exit.

The tests use a FUSE file system that stops answering. It is stricter than NFS, because a read in progress cannot be
killed either. On it, a 0.1.2 agent had not exited 120 s after `SIGKILL`. Nothing was run on a real NFS server.

## Exiting

Only the last option was built.

| Option | Why not |
|---|---|
| Close idle files sooner | 0.1.2 already did after 10 s. A catalog poll opens a file every second, so a window remains. |
| A descriptor table of their own for the array threads | It frees the locks and sockets, but systemd learns of an exit only when the last thread ends. |
| A second process holds a duplicate of each descriptor | It avoids the NFS `CLOSE`, but not an uninterruptible read or a FUSE flush. |
| A second process does all file I/O on the array | Chosen. The daemon waits only on sockets, which `SIGKILL` always interrupts. |

The child, `bootcache-files`, inherits no descriptor, so one that is stuck holds no lock, port or output pipe. The units
have `KillMode=process`, because in the other modes systemd waits for every process of the control group. That is from
its source (`unit_kill_context`), and was not run.

The cost is a copy and two more wake-ups per read of a directory repository. NBD repositories are unaffected.
`image verify` of 1 GiB, which has 16 reads in progress, took this long on a heavily loaded machine (3 alternating runs):

| Build | Wall time | CPU time, child included |
|---|--:|--:|
| 0.1.2 | 1.57 to 1.75 s | 2.6 to 2.8 s |
| 8 idle read sockets per file | 2.63 to 3.39 s | 5.3 to 5.8 s |
| 64 | 2.32 to 2.46 s | 3.9 to 4.5 s |

The limit is 32. About 100 µs more per block is 1.5 cores for a whole cluster at 15,000 reads/s. Starting the child adds
about 20 ms to a command that reads the catalog.

## Reading the catalog through peers

A peer reads its own mount after it receives the request, and never forwards it, so the read starts after the boot did.

**Asking a peer only after a failure is not enough.** A mount point can cover an old copy of the repository, which reads
without an error and may be exactly as long as the host's last read. Only another host can reveal it. Every refresh
therefore asks one peer as well, and every tenth poll does. A file that is shorter than the known log is then stale.

**The first answer must not win.** A stale peer would then preempt a healthy but slower mount. A refresh waits for both
for up to 1 s, and not at all for a source whose last read took that long. In simulated time, the first refresh after a
mount hangs, or after all peers fall silent, takes 1 s, and later ones under 10 ms.

**Cost.** A refresh makes one call, and at most 8 if peers fail, whatever the cluster's size; a test checks both at 200
hosts. By calculation, the polls of 1,000 hosts make 10 calls per second in total, and 800 during an outage of the array.
On a loaded machine with 7 hosts, the median of 15 first opens was 9 ms, against 5 ms for a 0.1.2 agent, and 26 ms when
all peers were 0.1.2 and refused the call.
The peer that answered last is tried first, so polling finds an upgraded peer among those of 0.1.2.

[stale-catalog.md](stale-catalog.md) replaces these rules, because of what they left open.

**Not closed.** A host whose own mount is unreadable trusts one peer, whose mount may be stale and not yet detected. A
quorum would make boots depend on other hosts. A daemon that starts on a catalog shorter than its local copy accepts it
unless a peer has more, because that is also how a restored backup looks.
