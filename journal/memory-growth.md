# Memory growth

## Problem

In soak tests, RSS grew by up to 8 MiB in 30 minutes, and nobody knew whether it would stop.

## Method

The audit ran with short intervals on two cores of a heavily loaded machine. One host's daemons ran under heaptrack, and the other's did not.
The live bytes of each allocation site were summed every 5 minutes. There was one run of each build.

```sh
tests/audit/run local --directory DIRECTORY --duration 2400 --host-count 2 --never-restarted-host-count 2 --think-time 0.04 \
  --storm-interval 1 --command-interval 0.25 --image-mib 8 --fault-interval 5 --max-fault-duration 2 --allow-eviction \
  --node-options '--memory 16MiB --disk 96MiB' --agent-options '--memory 16MiB --disk 96MiB'
```

In 40 minutes, release 0.4.0 saw 609 publishes, and the profiled host 2,776 boots. The fixed build ran for 30 minutes, with 425 publishes.

## What grows

| Site | Growth in 0.4.0 | Bound |
|---|---|---|
| The thread pool of each array file | 1.2 MiB of heap in the node. After 23 minutes, the node had 12 threads but 639 stacks, with 10 MiB resident | **None; fixed.** After 29 minutes, the nodes had 13 and 19 stacks for 10 and 19 threads |
| The catalog's log and its sets of file names | About 1.4 KiB for each version that was ever published | None, by design: 30 weekly images add 2 MiB a year |
| Boot history | 0.74 MiB | 2,000 boots, reached after 20 minutes |
| TLS and message buffers | Under 2 MiB | The peak number of connections |

No other site grew by more than 0.1 MiB, apart from one 1 MiB ownership table that comes and goes with drains. Profiles and prefetching grew by under 0.05 MiB.

Each array file has its own pool, so that a hung file blocks no other. The pool was never destroyed, and it keeps the stack of its last thread until
the next one exits. It is now freed once its file is closed and no read is pending (`ClosedObjectKeepsNoThread`). The heap profile showed only the
pools' 1.2 MiB, because stacks do not come from `malloc`; `/proc/PID/smaps` showed the rest.

Median anonymous RSS of the host without a profiler, in MiB, for each 5 minutes:

| Daemon | 0.4.0 | Fixed |
|---|---|---|
| Node | 30.4, 33.8, 35.8, 36.2, 36.4, 36.6, 36.6, 36.5 | 29.0, 32.2, 32.7, 33.4, 33.9, 33.9 |
| Agent | 31.8, 31.9, 32.3, 32.8, 33.0, 34.1, 34.1, 33.9 | 32.2, 32.3, 32.3, 32.1, 32.8, 33.0 |

RSS thus hid the leak: it levelled off in 0.4.0 while the stacks accumulated. It also counts cached blocks and free memory, which vary by several MiB.

## Open

- The profiled agent's RSS rose by 9 MiB, and in the fixed build by 5 MiB, after about 23 minutes, while its live heap rose by under 1 MiB. The other agent's did not.
  The guess was the rewrite of the boot history, but the step precedes it. The profiler's own tables or `malloc`'s arenas may explain it; neither was shown.
- The fixed run failed D7 for one node, whose median went from 12 to 19 threads and from 32 to 45 descriptors. Its minimums stayed at 8 and 31, and in both builds
  the counts vary between those and about 65 with the load.
- No run has lasted a day.
