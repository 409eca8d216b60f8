# First touch of cache memory

## Problem

On separate machines, a cold boot's misses took about 10 ms each, where two idle network hops and the
array add up to 6.6 ms. `vmstat` showed 10 to 16% steal time. Touching 1 GiB of new huge pages took 3.7
to 4.3 s there, or 8 ms per page, because the hosts were virtual machines whose memory is backed on
demand. The thread that paid was whichever one received the next block, and it also served guests.

## Options

Each row compares two single runs of cold `campus` on 15 machines with 4 vCPUs. Other changes landed
between the first pair, and repeated runs differed by about 10%, so these show direction only.

| Change | p99 boot | Mean boot | Agent CPU |
|---|--:|--:|--:|
| A background thread keeps 4 to 64 MiB touched ahead | 50.2 → 43.2 s | not comparable | not comparable |
| `agent --preallocate`, on top of that | 34.0 → 29.9 s | 21.4 → 19.4 s | 326 → 250 s |

The background thread moves the stall off the serving threads but not off the
machine: it used 62% of one vCPU during the storm, more than any other thread. With `--preallocate`
steal time fell to 1%. That option is off by default because `--memory` is a limit, not a reservation,
and physical hosts fault a huge page in about 0.1 ms.

A wrong guess on the way: the hosts' links looked saturated, since one connection carries 50 to
170 MB/s. With 24 connections a host received 370 to 470 MB/s at 4 ms per fetch, so limiting prefetch
would not have helped.

## Preallocating by default

Both daemons now take a storm's memory as soon as the catalog lists an image, on a thread whose nice
value is 10 higher. The reserve keeps its own thread at normal priority. `SCHED_IDLE` was not used, because
a starved thread can hold the arena's mutex, or the process's `mmap` lock inside a page fault.

The first estimate, 1 GiB per image for an agent and 4 GiB for the nodes together, was too large. Daemons
that started just before a storm of 4 hosts and 24 desktops spent 57% of their CPU time on preallocation,
at 3.3 s per GiB, mostly for pages that they never used. The estimate is now 640 MiB and 2 GiB. It also
stops at a quarter of the machine's memory available, since many daemons can share a machine. It ignores
control group limits, which must therefore allow `--memory`.

The work is moved, not removed: `bootcache-bench` waits for it, and does not count it.

| Daemon CPU in [that storm](wire-costs.md#cpu-time-in-a-storm) | 0.1.2 | With preallocation |
|---|--:|--:|
| Memory that the hypervisor had not backed yet (one run) | 168 s | 91 s |
| Memory that an earlier run had used (five runs) | 82 to 129 s | 85 to 123 s |

So it gains on virtual machines whose memory is backed on demand, and nothing measurable where a fault
only clears the page. Those runs show no gain in boot time either way: they were limited by CPU, and the
storm of 0.1.2 started while the others were still preallocating.
