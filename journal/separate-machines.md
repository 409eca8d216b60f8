# The site on separate machines

## Problem

On loopback a miss costs 2 ms. Between these virtual machines it costs 7.6 ms when they are idle, and the
first cold storm on 15 of them had a p99 of 50 s. [docs/performance.md](../docs/performance.md) has the
set-up and the final runs. Every figure here is from one run.

## What was tried

| Hosts, desktops | Change | Boot p99 |
|---|---|--:|
| 15, 150 | Readahead of about 2 blocks, and shared profiles | 50.2 s |
| 15, 100 | [Page faults on a background thread](first-touch.md) | 43.2 s |
| 15, 100 | [Readahead bonus 2](readahead.md), as 150 hosts get, and [fewer leaders](boot-profiles.md) | 34.5 s |
| 15, 75 | Depth 32, and backwards | 30.3, 34.0 s |
| 150, 1,250 | The same (`9a7e7ee`), on a first set of machines | 42.3 s |
| 150, 6,000 | `44a34cc`, on a second set, whose array machine had 15% steal time | 91.7 s |
| 150, 6,000 | `03ef0e0`, second set, another array machine | 71.5 s |
| 150, 1,250 | The same without boot admission | 63.1 s |
| 150, 1,250 | `9a7e7ee` again, second set | 73.6 s |

The jump from 42 to 92 s looked like a regression, and boot admission was the suspect, because the longest
read matched its 2 s limit. That guess was wrong. Turning it off changed little: the `loss` storm, which is
identical until 120 s, had 63.1 s with it. The old build was slower than the new one on the same machines.
The machines matter more than any change that was measured.

## What limits it

Every desktop that starts in the first minute finishes at the same instant as its image's first boot. That
boot's misses go to all 150 nodes, so it runs at the latency of a loaded cluster with its slowest members
included. Read p99 was 39 ms during that minute. Each host also fetches 1.7 GB of common blocks then, on
vCPUs that carry the tunnels and fault in new memory.

The array stayed at 4,000 to 6,600 of its 15,000 reads/s, with a background p99 under 4 ms measured on the
array's own machine, so it had no queue. Readers still saw long latencies and slowed down: in `long-tail` a
desktop spent 85 s in the nodes' queues. It was not established whether the array machine's link was the
limit or the hosts' jitter. Another array machine sent 979 MB/s to 150 idle hosts.

## Not tried

- A floor under each reader's rate at its share of the rated capacity. It would use the array under any
  jitter, but would stop yielding to the array's other users.
- Three array processes on three machines, which would separate the two causes above.
- `agent --preallocate` on 150 hosts. It gained 12% on 15.
