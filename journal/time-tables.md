# Measuring where the time goes

## Problem

The [first table at full size](where-the-time-goes.md) came from a replayer and scripts that were not kept. `bootcache-bench` could not repeat it: it subtracted its
timer lag, recorded only steal time, gave every host of a herd the same load, and ran the limit on one machine only. Earlier runs on separate machines also
lost storms to [mistakes in their coordination](release-0.3.md#separate-machines).

## The replay

The figures are from 40 `recorded` boots of one image at once, from a local file, on two cores of a machine that other jobs shared. Each row lists three runs, alternated with the other row of its pair.

| Change | Boot p50, s | The replay's CPU s |
|---|--:|--:|
| 0.4.0, which subtracts timer lag | 10.8, 11.0, 10.6 | 14.3, 14.5, 12.9 |
| Lag counted | 13.7, 12.8, 13.7 | 20.1, 17.2, 19.9 |
| With the event loop's timer for each gap (`--threads 39`) | 14.0, 14.0, 13.8 | 21.0, 20.7, 21.1 |
| With a blocking sleep while no request is outstanding | 12.9, 13.3, 12.4 | 18.1, 19.4, 16.4 |
| The local client copies its set of written ranges for each read | 11.8, 13.1, 12.8 | 14.4, 18.2, 17.9 |
| It searches the set | 12.1, 12.1, 12.2 | 12.7, 12.5, 14.3 |

- **Subtracting the lag hid 2 to 3 s.** A late desktop skipped its next think times, which a guest cannot do.
- **The limit was too slow.** `set & interval` in Boost.ICL copies the set, which took a quarter of the samples in a profile. A slow limit flatters the product.
- **Images in memory files lost.** They need no writeback before a storm, but a mean read took 11 to 13 µs against 5 to 6 µs from ext4's page cache (two runs each, with
  three images and one). So each host writes sparse files with only the blocks that it will read.
- **Gaps under 20 µs are added to the next one.** A larger bound would save more wake-ups, but would send requests in batches that a guest does not; it was not measured.
  Over vhost-user, about half of the replay's remaining CPU time is context switches, and a tenth the check of the bytes.
- **Waits are counted on the critical path.** Each point of the schedule carries the waits of the chain that led to it. Summing all latencies would count concurrent requests
  twice, and dividing the wall time would count think time that overlaps a request as a wait.

## The driver

`scripts/site_storm` uses a fixed schedule, and no barrier. A barrier would save each step's unused timeout, but one lost host would stall all others, and it would need a
coordinator on the network that is being measured. So a host keeps its daemons until the step's end, even if its own boots have finished. New daemons start 2 s after all old ones were killed,
so that a cold storm inherits no block or profile.

A published image has one source address, but one array machine [cannot send enough](separate-machines.md#array-utilization). Each host therefore resolves that name to its own array machine, in a private
mount namespace. One repository per array machine would give the hosts different catalogs.
